package mysql

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

var _ keelwright.WorkStore = (*Store)(nil)

var claimStatements = sqlwork.ClaimStatements{
	Read:   `SELECT value FROM keelwright_claim WHERE k = ?`,
	Insert: `INSERT IGNORE INTO keelwright_claim (k, value) VALUES (?, ?)`,
	// A plain UPDATE or DELETE would wait for the rows of claims that have not committed.
	Stamp: `UPDATE (SELECT k FROM keelwright_claim FORCE INDEX (stamp) WHERE stamp IS NULL LIMIT %[2]d FOR UPDATE SKIP LOCKED) AS fresh
		STRAIGHT_JOIN keelwright_claim c FORCE INDEX (PRIMARY) ON c.k = fresh.k SET c.stamp = %[1]d`,
	Delete: `DELETE keelwright_claim FROM (SELECT k FROM keelwright_claim FORCE INDEX (stamp) WHERE stamp < %d LIMIT %d FOR UPDATE SKIP LOCKED) AS old
		STRAIGHT_JOIN keelwright_claim FORCE INDEX (PRIMARY) ON keelwright_claim.k = old.k`,
}

// work is an XA transaction that is open, and not yet a part.
type work struct {
	*sqlwork.Session
	branch
	store   *Store
	service string
	global  string // see workXID
	lock    string // a user lock on the work's name, by which other replicas see at once that it is here
	id      uint64 // of the connection
}

// Begin implements [keelwright.WorkStore].
func (s *Store) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (_ keelwright.Work, err error) {
	taken, leave, ok := s.headroom.Await(ctx, info)
	if !ok {
		return nil, fmt.Errorf("mysql: %w; see mysql.WithConnections", keelwright.ErrNoRoom)
	}
	defer func() {
		if err != nil {
			leave()
		}
	}()
	ctx, cancel := sqlstore.Linger(ctx)
	defer cancel()
	conn, err := s.connect(ctx)
	if taken(); err != nil {
		return nil, err
	}
	w := &work{store: s, service: service, global: s.scope + rand.Text(), lock: "'" + sqlwork.LockName(service, info) + "'"}
	w.branch = branch{conn, workXID(w.global)}
	var locked bool
	if err = conn.QueryRowContext(ctx, `SELECT CONNECTION_ID(), GET_LOCK(`+w.lock+`, 0)`).Scan(&w.id, &locked); err == nil && !locked {
		s.release(conn)
		return nil, keelwright.ErrElsewhere
	}
	if err == nil {
		// The connection's last user may have changed the level. A claim must see only what has committed, and
		// the floor, which is read last, must not come from an old snapshot.
		err = s.together(ctx, conn, []string{readCommitted, "XA START " + w.xid})
	}
	if err != nil {
		s.discard(conn)
		return nil, err
	}
	w.Session = sqlwork.NewSession(conn, sqlwork.Dialect{
		Admit: admit,
		Send:  s.sendThenWait,
		Check: func(err error) error {
			switch number(err) {
			case wrongXAState:
				return ErrEnded
			case deadlock:
				return errors.New("the server rolled it back to end a deadlock")
			}
			return nil
		},
		IsConflict: isConflict,
		Rollback:   w.rollback,
		Abandon:    func() { s.discard(conn) },
		Kill:       func(ctx context.Context) { _, _ = s.end(ctx, w.lock, w.id) }, // failing that, the idle limit ends it
	}, leave)
	return w, nil
}

var useCommand = regexp.MustCompile(`(?i)^\s*use\b`)

// admit keeps the connection in the database that has the store's tables. It also adds [Patiently], of which
// code that joins knows nothing.
func admit(query string) (string, error) {
	if useCommand.MatchString(query) {
		return "", errors.New("mysql: a statement in a Keelwright transaction cannot change the database with USE: qualify the names of its tables")
	}
	if strings.Contains(strings.ToUpper(query), "SKIP LOCKED") && !strings.Contains(query, Patiently) {
		query = Patiently + query
	}
	return query, nil
}

// rollback gives the connection up. If that was broken, the server has rolled back by itself or soon will.
func (w *work) rollback(ctx context.Context) error {
	_ = exec(ctx, w.conn, "XA END "+w.xid) // fails if it has ended, or a deadlock has undone it
	return w.store.finishAttached(ctx, w.branch, rollback, keelwright.Part{Service: w.service})
}

// Call implements [keelwright.Work].
func (w *work) Call(ctx context.Context, req keelwright.Request) error {
	return w.Use(ctx, func(ctx context.Context, conn *sql.Conn) error {
		return guarded(conn, func(tx Tx) error { return w.store.handler(ctx, waitingTx{tx, w.store}, req) })
	})
}

// Claim implements [keelwright.Work].
func (w *work) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) (earlier []byte, taken bool, err error) {
	return claimStatements.Claim(ctx, w.Session, key, value)
}

// ExpireClaims implements [keelwright.WorkStore].
func (s *Store) ExpireClaims(ctx context.Context, retention time.Duration) error {
	return s.clock.Expire(ctx, s.outcomes, claimStatements, retention)
}

// Prepare implements [keelwright.Work]. The fence row comes after the changes here, and that is as safe:
// nothing is held without it, and the floor is still read after it.
func (w *work) Prepare(wanted context.Context, req keelwright.Request) error {
	conn, err := w.Take(wanted)
	if err != nil {
		return err
	}
	s := w.store
	ctx, cancel := sqlstore.Linger(wanted)
	defer cancel()
	if _, err := s.fence(ctx, conn, req); err != nil {
		return errors.Join(err, w.rollback(ctx))
	}
	name := fmt.Sprintf(`INSERT INTO keelwright_work VALUES (X'%x', X'%x')`, sqlstore.Key(req.Part), w.global)
	if err := s.together(ctx, conn, []string{name, "XA END " + w.xid, "XA PREPARE " + w.xid}); err != nil {
		s.discard(conn)
		return err
	}
	s.attach(req.Part, w.branch)
	if !s.replicated.Load() {
		return nil
	}
	switch found, err := s.inspector.Ask(ctx, sqlstore.Question{Part: req.Part}); { // which waits for the standby
	case err != nil:
		return err
	case found.Name != w.xid:
		return sqlstore.ErrInspect
	}
	return nil
}
