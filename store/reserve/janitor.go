package reserve

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

const (
	pruneBatch = 2000

	// A table is vacuumed after about this many of its rows have died. Autovacuum comes at most once a minute,
	// by when a busy store has left a million dead rows among the hundred that are held.
	heldVacuumAfter  = 20_000
	fenceVacuumAfter = 100_000

	// restFactor keeps vacuum to about a tenth of the time.
	restFactor = 9

	// choreLimit keeps a connection to a machine that has vanished from stopping the janitor for long.
	choreLimit = time.Minute
)

// A janitor prunes and vacuums the store's tables, on a connection of its own so that no batch waits for it.
// No answer depends on its work, so after an error it only logs, and tries again when there is more to do.
type janitor struct {
	config  *pgx.ConnConfig
	schema  string
	stop    context.CancelFunc
	stopped chan struct{}
	wake    chan struct{}
	writes  atomic.Int64 // ops since the last vacuum; a part has two

	mu     sync.Mutex
	series map[uint64]bool // those whose floors have risen since they were pruned

	conn      *pgx.Conn
	pruned    int64     // since the last vacuum
	restUntil time.Time // no vacuum begins before then
}

func startJanitor(config *pgx.ConnConfig, schema string) *janitor {
	ctx, stop := context.WithCancel(context.Background())
	j := &janitor{config: config, schema: schema, stop: stop, stopped: make(chan struct{}), wake: make(chan struct{}, 1), series: map[uint64]bool{}}
	go j.run(ctx)
	return j
}

// noteFloors takes floors that have been committed.
func (j *janitor) noteFloors(floors []keelwright.Epoch) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, floor := range floors {
		j.series[floor.Series] = true
	}
	j.summon()
}

func (j *janitor) noteWrites(n int) {
	if j.writes.Add(int64(n)) >= 2*heldVacuumAfter {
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
		if err := j.tidy(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not prune or vacuum the reservation store's tables; it will be tried again", "err", err)
			j.disconnect()
			_ = sqlstore.Sleep(ctx, time.Second)
		}
	}
}

func (j *janitor) tidy(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	if j.conn == nil {
		if j.conn, err = pgx.ConnectConfig(ctx, j.config); err != nil {
			return err
		}
	}
	if j.writes.Load() >= 2*heldVacuumAfter && time.Now().After(j.restUntil) {
		j.writes.Store(0)
		if err := j.vacuum(ctx, j.schema+".keelwright_held, "+j.schema+".keelwright_locks"); err != nil {
			return err
		}
	}
	j.mu.Lock()
	risen := j.series
	j.series = map[uint64]bool{}
	j.mu.Unlock()
	for series := range risen {
		if err := j.prune(ctx, binary.BigEndian.AppendUint64(nil, series)); err != nil {
			return err
		}
	}
	if j.pruned >= fenceVacuumAfter && time.Now().After(j.restUntil) {
		j.pruned = 0
		return j.vacuum(ctx, j.schema+".keelwright_fence")
	}
	return nil
}

// prune deletes the fence rows below a series' floor, a few at a time. It stops if another replica is pruning.
func (j *janitor) prune(ctx context.Context, series []byte) error {
	statement := fmt.Sprintf(`WITH gone AS (DELETE FROM %[1]s.keelwright_fence WHERE ctid = ANY (ARRAY(
			SELECT ctid FROM %[1]s.keelwright_fence WHERE part >= $2 AND part < (SELECT below FROM %[1]s.keelwright_floor WHERE series = $1)
			AND (SELECT pg_try_advisory_xact_lock($3::text::regclass::oid::int, 0)) ORDER BY part LIMIT %[2]d)) RETURNING part)
		SELECT count(*), (array_agg(part ORDER BY part DESC))[1] FROM gone`, j.schema, pruneBatch)
	for from := series; ; {
		var n int64
		if err := j.conn.QueryRow(ctx, statement, series, from, j.schema+".keelwright_fence").Scan(&n, &from); err != nil {
			return err
		}
		if j.pruned += n; n < pruneBatch {
			return nil
		}
	}
}

// vacuum does nothing but draw a warning if the service's role does not own the tables.
func (j *janitor) vacuum(ctx context.Context, tables string) error {
	// While a long transaction is open, each vacuum takes longer than the last, and removes nothing.
	defer func(began time.Time) { j.restUntil = time.Now().Add(restFactor * time.Since(began)) }(time.Now())
	_, err := j.conn.Exec(ctx, "VACUUM (SKIP_LOCKED, INDEX_CLEANUP ON, PARALLEL 0) "+tables)
	return err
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
