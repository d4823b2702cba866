package reserve

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

const (
	pruneRows = 2000 // in one statement

	// A row of the log that no floor has to pass is kept for this many batches. Pruning the last row that a
	// replica has seen would make it read the whole log again.
	keepBatches = 4096

	// The tables are vacuumed after this many ops, or this many pruned rows. Autovacuum comes at most once a minute.
	vacuumAfterOps  = 40_000
	vacuumAfterRows = 4000

	// After its work the janitor rests for minRest, and for restFactor times as long as it took. While a long transaction
	// is open, each vacuum takes longer than the last, and removes nothing.
	minRest    = 2 * time.Second
	restFactor = 9

	// choreLimit keeps a connection to a machine that has vanished from stopping the janitor for long.
	choreLimit = time.Minute
)

// A janitor prunes and vacuums the store's tables, on a connection of its own so that no batch waits for it.
// No answer depends on its work, so after an error it only logs, and tries again when there is more to do.
type janitor struct {
	config  *pgx.ConnConfig
	schema  string
	guards  string // their tables, each after a comma
	stop    context.CancelFunc
	stopped chan struct{}
	wake    chan struct{}
	writes  atomic.Int64 // ops since the last vacuum

	conn   *pgx.Conn
	pruned int64 // rows since the last vacuum
}

func startJanitor(config *pgx.ConnConfig, p *program) *janitor {
	ctx, stop := context.WithCancel(context.Background())
	j := &janitor{config: config, schema: p.schema, stop: stop, stopped: make(chan struct{}), wake: make(chan struct{}, 1)}
	for _, g := range p.guards {
		if g.Parent != "" {
			j.guards += ", " + g.Schema + "." + g.Name
		}
	}
	go j.run(ctx)
	return j
}

func (j *janitor) noteWrites(n int) {
	if j.writes.Add(int64(n)) >= vacuumAfterOps {
		j.summon()
	}
}

func (j *janitor) summon() {
	select {
	case j.wake <- struct{}{}:
	default:
	}
}

func (j *janitor) run(ctx context.Context) {
	defer close(j.stopped)
	defer j.disconnect()
	for {
		select {
		case <-ctx.Done():
			return
		case <-j.wake:
		}
		began := time.Now()
		if err := j.tidy(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not prune or vacuum the reservation store's tables; it will be tried again", "err", err)
			j.disconnect()
		}
		_ = sqlstore.Sleep(ctx, minRest+restFactor*time.Since(began))
	}
}

func (j *janitor) tidy(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	if j.conn == nil {
		if j.conn, err = hosts.Connect(ctx, j.config); err != nil {
			return err
		}
	}
	if err := j.prune(ctx, "keelwright_reserved", "true", ""); err != nil {
		return err
	}
	forgotten := fmt.Sprintf(`(epochs <> '{}' OR batch < horizon_now - %d) AND NOT EXISTS (SELECT FROM unnest(epochs) AS e
		WHERE NOT EXISTS (SELECT FROM %s.keelwright_floor f WHERE f.series = substr(e, 1, 8) AND e < f.below))`, keepBatches, j.schema)
	keep := `, kept AS (` + sqlstore.InsertReceipts(j.schema+".keelwright_claim", "SELECT unnest(committed) AS part FROM gone") + `)`
	if err := j.prune(ctx, "keelwright_log", forgotten, keep); err != nil {
		return err
	}
	if j.writes.Load() < vacuumAfterOps && j.pruned < vacuumAfterRows {
		return nil
	}
	j.writes.Store(0)
	j.pruned = 0
	// This does nothing but draw a warning if the service's role does not own the tables.
	_, err = j.conn.Exec(ctx, fmt.Sprintf("VACUUM (SKIP_LOCKED, INDEX_CLEANUP ON, PARALLEL 0) %[1]s.keelwright_reserved, %[1]s.keelwright_log, %[1]s.keelwright_locks%[2]s", j.schema, j.guards))
	return err
}

// prune deletes a table's rows that are before the horizon and meet a condition, a few at a time. It stops if another replica is pruning.
// The rows are named gone in any further clauses.
func (j *janitor) prune(ctx context.Context, table, condition, clauses string) error {
	statement := fmt.Sprintf(`WITH gone AS (DELETE FROM %[1]s.%[2]s WHERE ctid = ANY (ARRAY(
			SELECT t.ctid FROM %[1]s.%[2]s t, (SELECT horizon AS horizon_now FROM %[1]s.keelwright_log ORDER BY batch DESC LIMIT 1) AS head
			WHERE batch >= $1 AND batch < horizon_now AND %[3]s
			AND (SELECT pg_try_advisory_xact_lock($2::text::regclass::oid::int, 0)) ORDER BY batch LIMIT %[4]d)) RETURNING *)%[5]s
		SELECT count(*), coalesce(max(batch), 0) FROM gone`, j.schema, table, condition, pruneRows, clauses)
	for from := int64(0); ; {
		var n int64
		if err := j.conn.QueryRow(ctx, statement, from, j.schema+"."+table).Scan(&n, &from); err != nil {
			return err
		}
		if j.pruned += n; n < pruneRows {
			return nil
		}
	}
}

func (j *janitor) disconnect() {
	if j.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), batchLimit)
		defer cancel()
		_ = j.conn.Close(ctx) // the socket is closed even if the goodbye fails
		j.conn = nil
	}
}

func (j *janitor) close() {
	j.stop()
	<-j.stopped
}
