package child

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/load"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// Under a SQL store, a unit is taken by counting it in a row of stock and adding a row to the
// ledger. The ledger has no key, so that a part applied twice would show.
//
// An exclusive order uses lane 0 of its item. One in escrow uses any lane that is free, and opens
// a new one if none is, since the lab's stock never runs out.

const ledgerTable = `CREATE TABLE ledger (tx CHAR(74) NOT NULL, service INT NOT NULL, item BIGINT NOT NULL)`

// A step puts the id of its work in the ledger, since the transaction has none yet. A row here, added
// when the work is prepared, says which transaction that became.
const ownersTable = `CREATE TABLE owners (work CHAR(74) PRIMARY KEY, tx CHAR(74) NOT NULL, run CHAR(32) NOT NULL)`

// owner returns that row, if it is what a handler is being called to add.
func owner(ctx context.Context, req keelwright.Request) []any {
	if w := workOf(ctx); w != nil && len(req.Payload) == 0 {
		return []any{w.lock.tx.String(), req.Tx.String(), hex.EncodeToString(w.run.bytes())}
	}
	return nil
}

// CreateStock makes those tables.
func CreateStock(server localdb.Address, database string) error {
	db, err := server.Open(database)
	if err != nil {
		return err
	}
	_, err1 := db.Exec(`CREATE TABLE stock (service INT, item BIGINT, lane BIGINT, taken BIGINT NOT NULL, PRIMARY KEY (service, item, lane))`)
	_, err2 := db.Exec(ledgerTable)
	_, err3 := db.Exec(ownersTable)
	return errors.Join(err1, err2, err3, db.Close())
}

func (s *stock) takePostgres(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	if row := owner(ctx, req); row != nil {
		_, err := tx.Exec(ctx, `INSERT INTO owners VALUES ($1, $2, $3)`, row...)
		return err
	}
	return s.take(ctx, req, func(order load.Order) error {
		const statement = `WITH entry AS (INSERT INTO ledger VALUES ($1, $2, $3))
			INSERT INTO stock VALUES ($2, $3, CASE WHEN $4 THEN 0 ELSE COALESCE(
				(SELECT lane FROM stock WHERE service = $2 AND item = $3 LIMIT 1 FOR UPDATE SKIP LOCKED), $5::bigint) END, 1)
			ON CONFLICT (service, item, lane) DO UPDATE SET taken = stock.taken + 1`
		args := []any{req.Tx.String(), int32(lockOf(req.Part).service), int64(order.Key), order.Exclusive, rand.Int64()}
		// A service that is slow must have its lock while it is.
		if s.child.setup.Scenario.Cluster.QueueStatements && s.child.prepareTime.Load() == 0 {
			return postgres.Queue(ctx, tx, statement, args...)
		}
		_, err := tx.Exec(ctx, statement, args...)
		return err
	})
}

func (s *stock) takeMySQL(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	if row := owner(ctx, req); row != nil {
		_, err := tx.ExecContext(ctx, `INSERT INTO owners VALUES (?, ?, ?)`, row...)
		return err
	}
	return s.take(ctx, req, func(order load.Order) error {
		service, lane := int(lockOf(req.Part).service), int64(0)
		if !order.Exclusive {
			lane = rand.Int64()
			err := tx.QueryRowContext(ctx, mysql.Patiently+`SELECT lane FROM stock WHERE service = ? AND item = ? LIMIT 1 FOR UPDATE SKIP LOCKED`,
				service, order.Key).Scan(&lane)
			if err != nil && !errors.Is(err, sql.ErrNoRows) {
				return err
			}
		}
		if _, err := tx.ExecContext(ctx, `INSERT INTO stock VALUES (?, ?, ?, 1) ON DUPLICATE KEY UPDATE taken = taken + 1`, service, order.Key, lane); err != nil {
			return err
		}
		_, err := tx.ExecContext(ctx, `INSERT INTO ledger VALUES (?, ?, ?)`, req.Tx.String(), service, order.Key)
		return err
	})
}

func (s *stock) openSQL(ctx context.Context, c scenario.Cluster, dsn string) (store, error) {
	switch {
	case c.Reserves():
		return reserve.Open(ctx, dsn, s.takeReserved, freeUnits, ledger, owners)
	case c.Store == string(localdb.Postgres) && c.OneServer: // the stores share 32 handlers, as docs/guides/postgresql.md advises
		stores := min(c.Services, c.ServiceProcesses) * c.Replicas
		return postgres.Open(ctx, dsn, s.takePostgres, postgres.WithConnections(max(32/stores, 2)))
	case c.Store == string(localdb.Postgres):
		return postgres.Open(ctx, dsn, s.takePostgres)
	}
	return mysql.Open(ctx, dsn, s.takeMySQL)
}

// connect keeps trying, as a supervisor would, since the database may be down. If ctx ends first,
// there is no store.
func (s *stock) connect(ctx context.Context) {
	c := s.child
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		opened, err := s.openSQL(ctx, c.setup.Scenario.Cluster, c.setup.Databases[c.spec.Process])
		if err == nil {
			s.store = &shared{store: opened, stock: s}
			return
		}
		slog.Warn("waiting for the database", "err", err)
	}
}

// A shared store also holds what other replicas and earlier lives prepared. Their locks are recorded
// as found when the participant adopts them, which is at its first look or when two looks in a row
// show them, and as released when a look does not. The participant looks once at a time.
type shared struct {
	store
	stock *stock
	seen  map[keelwright.Part]bool // at the last look, and whether that made it ours
}

// Prepare sees to it that a replica which votes for another's lock also records its release.
func (s *shared) Prepare(ctx context.Context, req keelwright.Request) error {
	err := s.store.Prepare(ctx, req)
	if err == nil {
		s.stock.mark(lockOf(req.Part), true)
	}
	return err
}

func (s *shared) Evict(part keelwright.Part) bool {
	store, ok := s.store.(keelwright.Evictor)
	return ok && store.Evict(part)
}

func (s *shared) Held(ctx context.Context) ([]keelwright.Part, error) {
	held, err := s.store.Held(ctx)
	// A call with a deadline is not such a look. It is for a mark, or a client that waits to read its writes, and adopts nothing.
	if _, forClient := ctx.Deadline(); forClient || err != nil {
		return held, err
	}
	seen := make(map[keelwright.Part]bool)
	for _, part := range held {
		found, again := s.seen[part]
		if l := lockOf(part); (again || s.seen == nil) && s.stock.mark(l, true) {
			s.stock.child.recorder.Recover(l.tx, l.service)
			found = true
		}
		seen[part] = found
	}
	for part, found := range s.seen {
		if _, still := seen[part]; found && !still {
			s.stock.released(part)
		}
	}
	s.seen = seen
	return held, nil
}

// RecordFinalSQL records what a database has applied and still holds, and fails unless its rows
// balance. Its services must have exited.
func RecordFinalSQL(ctx context.Context, c scenario.Cluster, server localdb.Address, database string, recorder *history.Recorder) error {
	store, err := new(stock).openSQL(ctx, c, server.DSN(database))
	if err != nil {
		return err
	}
	held, err := store.Held(ctx)
	taken := `SELECT service, item, taken FROM stock`
	if c.Reserves() {
		taken = reservedUnits
	}
	for _, part := range held {
		recorder.Final(part.Tx, lockOf(part).service, 0, true)
		if c.Reserves() { // its unit is missing from the stock until it is given back
			err = errors.Join(err, store.Abort(ctx, part))
		}
	}
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}

	db, err := server.Open(database)
	if err != nil {
		return err
	}
	defer db.Close()
	var unbalanced int
	if err := db.QueryRowContext(ctx, `SELECT COUNT(*) FROM (
			SELECT 1 AS one FROM (`+taken+` UNION ALL SELECT service, item, -1 FROM ledger) AS entries
			GROUP BY service, item HAVING SUM(taken) <> 0) AS items`).Scan(&unbalanced); err != nil {
		return err
	}
	if unbalanced > 0 {
		return fmt.Errorf("the stock and the ledger disagree on %d items, so the server applied only some of a transaction", unbalanced)
	}
	entries := `SELECT COALESCE(owners.tx, ledger.tx), service, COALESCE(run, '') FROM ledger LEFT JOIN owners ON work = ledger.tx`
	rows, err := db.QueryContext(ctx, entries)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var text, runText []byte
		var id keelwright.ID
		var service history.Service
		if err := errors.Join(rows.Scan(&text, &service, &runText), id.UnmarshalText(text)); err != nil {
			return err
		}
		recorder.Final(id, service, 1, false)
		if run, err := hex.DecodeString(string(runText)); err != nil {
			return err
		} else if len(run) > 0 {
			recordKept(recorder, lock{id, service}, parseRun(run))
		}
	}
	return rows.Err()
}
