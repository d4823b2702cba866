package mysql

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"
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
	global  string   // see workXID
	lock    string   // a user lock on the work's name, by which other replicas see at once that it is here
	id      uint64   // of the connection
	life    uint64   // see serverLife
	serial  bool     // see lockingReads
	catalog *catalog // as it began

	// The session guards these.
	joined    bool                      // it has run the application's SQL
	kind      uint64                    // see turns
	sender    sqlwork.Sender            // see setSender
	insertIDs map[sqlwork.Sender]uint64 // of the senders before it
	inserted  map[sqlwork.Sender]bool   // or may have
	drawer    sqlwork.Sender            // the last that may have drawn from a sequence
	sharing   sharing
	pins      *pins
	admitted  map[string]bool // see checkAgain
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
	var locked, asStatements bool
	var isolation, version string
	if err = conn.QueryRowContext(ctx, `SELECT CONNECTION_ID(), GET_LOCK(`+w.lock+`, 0), `+serverLife+`, `+chosenIsolation+`, `+logsStatements+`, `+catalogVersion).
		Scan(&w.id, &locked, &w.life, &isolation, &asStatements, &version); err == nil && !locked {
		s.release(conn)
		return nil, keelwright.ErrElsewhere
	}
	if w.serial = isolation == "" && s.joins.Load(); err == nil && w.serial && asStatements {
		err = errLogsStatements
	}
	if err == nil {
		err = s.freshenCatalog(ctx, version)
	}
	if err == nil {
		first := []string{awaitCopies, `DO GET_LOCK(` + s.busyLock("CONNECTION_ID()") + `, 0), LAST_INSERT_ID(0)`}
		if w.serial {
			first = append(first, lockingReads)
		}
		// Until Prepare the row names no part. It is written now to show that nothing since has been undone; see hold.
		err = s.together(ctx, conn, append(first, "XA START "+w.xid,
			fmt.Sprintf(`INSERT INTO keelwright_work (part, xid) VALUES (X'%x', X'%[1]x')`, w.global)))
	}
	if err != nil {
		s.discard(conn)
		return nil, err
	}
	w.catalog, w.pins, w.admitted = s.catalog.Load(), s.newPins(conn), map[string]bool{}
	w.pins.judgeStep, w.sharing.owners = w.judgeStep, map[string]*seat{}
	w.sharing.passedOver = map[*sqlwork.Loan]bool{}
	w.insertIDs, w.inserted = map[sqlwork.Sender]uint64{}, map[sqlwork.Sender]bool{}
	var stop func()
	w.Session = sqlwork.NewSession(conn, sqlwork.Dialect{
		Syntax: gate.Syntax,
		Admit: func(query string, from, previous sqlwork.Sender) (string, error) {
			w.joined = true
			if err := w.checkResults(query, from, previous); err != nil {
				return "", err
			}
			query, err := w.admit(query, isolation)
			if err == nil {
				err = w.awaitTurn(query)
			}
			return query, err
		},
		Send: s.sendThenWait,
		WritesUnchecked: func(query string) bool { // Admit reports any other refusal
			_, err := s.checkReach(s.catalog.Load(), query, w.pins.anyMode, sqlwork.FindWrite, sqlwork.WriteWords...)
			return errors.Is(err, sqlwork.ErrWrites)
		},
		Check: func(err error) error {
			if errors.Is(err, errMayBeCut) {
				return errMayBeCut
			}
			switch number(err) {
			case wrongXAState:
				return ErrEnded
			case deadlock:
				if w.serial {
					s.turns.noteDeadlock(w.kind)
					return errors.New("the server rolled it back to end a deadlock: its reads lock, unless the data source name asks for READ COMMITTED")
				}
				return errors.New("the server rolled it back to end a deadlock")
			case engineError:
				return errors.New("the server rolled it back: begin any SKIP LOCKED with mysql.Patiently")
			}
			return nil
		},
		BeforeTx: func(from sqlwork.Sender) {
			w.pins.changedIndex = false
			w.seatOf(from.Loan) // before a read beside the transaction takes it
		},
		CheckUndo:  w.pins.checkUndo,
		IsConflict: isConflict,
		Rollback:   w.rollback,
		Abandon:    func() { s.discard(conn) },
		Kill:       func(ctx context.Context) { _, _ = s.end(ctx, w.lock, w.id) }, // failing that, the idle limit ends it
	}, func() {
		stop()
		w.pins.close()
		leave()
	})
	stop = s.evictIfAsleep(w.id, w.Discard)
	return w, nil
}

// rollback gives the connection up. If that was broken, the server has rolled back by itself or soon will.
func (w *work) rollback(ctx context.Context) error {
	_ = exec(ctx, w.conn, "XA END "+w.xid) // fails if it has ended, or a deadlock has undone it
	return w.store.rollBackAttached(ctx, w.branch, keelwright.Part{Service: w.service})
}

// steps is the sender of a handler's statements.
var steps = sqlwork.NewSender(new(sqlwork.Loan))

// Call implements [keelwright.Work].
func (w *work) Call(ctx context.Context, req keelwright.Request) error {
	return w.Use(ctx, func(ctx context.Context, _ *sql.Conn) error {
		w.drawer = steps
		if err := errors.Join(w.setSender(steps), w.awaitTurn("step")); err != nil {
			return err
		}
		var cut atomic.Pointer[error]
		err := guarded(ctx, w.pins, func(tx Tx) error { return w.store.handler(ctx, waitingTx{tx, w.store, &cut}, req) })
		if cut.Load() != nil {
			err = *cut.Load()
		}
		if number(err) == deadlock {
			w.store.turns.noteDeadlock(w.kind)
		}
		return err
	})
}

// Claim implements [keelwright.Work].
func (w *work) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) (earlier []byte, taken bool, err error) {
	statements := claimStatements
	statements.InsertFirst = w.serial
	return statements.Claim(ctx, w.Session, key, value)
}

// ExpireClaims implements [keelwright.WorkStore].
func (s *Store) ExpireClaims(ctx context.Context, retention time.Duration) error {
	asking, cancel := sqlstore.Bound(ctx)
	defer cancel()
	conn, err := s.outcomes.Conn(asking)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := checkedServer(asking, conn); err != nil {
		return err
	}
	return s.clock.Expire(ctx, conn, claimStatements, retention)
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
	var first []string
	if s.mariaDB { // releasing them is the only way to count a session's locks, and two are ours
		first = []string{`DO RELEASE_LOCK(` + s.turnLock() + `)`, refuseIf(`RELEASE_ALL_LOCKS() > 2`, briefLock), `DO GET_LOCK(` + w.lock + `, 0)`}
	}
	if w.serial {
		err = w.fenceWithoutLocking(ctx, req, first)
	} else {
		_, err = s.fence(ctx, conn, req, w.global, isBelowFloor(req.Part), first...)
	}
	if err == nil {
		err = w.checkAgain()
	}
	if err == nil {
		err = s.saveCopy(ctx, req, w.global)
	}
	if err != nil {
		return errors.Join(err, w.rollback(ctx))
	}
	key := sqlstore.Key(req.Part)
	// If reads lock, a scan of this small table would lock other work's rows, and a held part may have a gap that these need.
	last := []string{fmt.Sprintf(Patiently+`UPDATE keelwright_work FORCE INDEX (PRIMARY) SET part = X'%x', roster = X'%x' WHERE part = X'%x'`, key, req.Roster, w.global)}
	if w.joined {
		last = append(last, Patiently+w.noteLocks(req.Part))
	}
	replicated, err := s.hold(ctx, w.branch, req.Part, fmt.Sprintf(`keelwright_work FORCE INDEX (PRIMARY) WHERE part = X'%x' AND xid = X'%x'`, key, w.global), last...)
	if err != nil || !replicated {
		return err
	}
	switch found, err := s.inspector.Ask(ctx, sqlstore.Question{Part: req.Part}); { // which waits for the standby
	case err != nil:
		return err
	case found.Name != w.xid:
		return sqlstore.ErrInspect
	}
	return nil
}
