package sqltest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// quiet is how long a call is watched for a success that it must not report. A slow machine can only
// make the test miss one.
const quiet = 200 * time.Millisecond

var (
	ballot = keelwright.Register{Promised: "07", Accepted: "05"}
	listed = withRoster(req, 8)
)

func withRoster(req keelwright.Request, n int) keelwright.Request {
	req.Roster = bytes.Repeat([]byte{0xfe}, n)
	return req
}

// A call returns nil if it has reported what its name says.
type call func(context.Context, Store) error

var (
	prepares = func(ctx context.Context, s Store) error { return s.Prepare(ctx, listed) }
	commits  = func(ctx context.Context, s Store) error { return s.Commit(ctx, req.Part) }
	aborts   = func(ctx context.Context, s Store) error { return s.Abort(ctx, req.Part) }
	forgets  = func(ctx context.Context, s Store) error { return s.Forget(ctx, Above) }

	listsNothing = func(ctx context.Context, s Store) error {
		held, err := s.Held(ctx)
		if len(held) > 0 {
			return fmt.Errorf("it lists %v", held)
		}
		return err
	}
)

func refuses(want error) call {
	return func(ctx context.Context, s Store) error {
		if err := prepares(ctx, s); !errors.Is(err, want) {
			return fmt.Errorf("the vote is %v", err)
		}
		return nil
	}
}

func recovers(raise keelwright.Register, state keelwright.PartState, register keelwright.Register) call {
	return func(ctx context.Context, s Store) error {
		got, err := s.Recover(ctx, req.Part, raise)
		if err == nil && (got.State != state || got.Register != register || state == keelwright.PartHeld && !bytes.Equal(got.Roster, listed.Roster)) {
			return fmt.Errorf("it finds %+v", got)
		}
		return err
	}
}

var (
	none           keelwright.Register
	findsHeld      = recovers(none, keelwright.PartHeld, none)
	findsCommitted = recovers(none, keelwright.PartCommitted, none)
	vetoes         = recovers(none, keelwright.PartVetoed, none)
	raises         = recovers(ballot, keelwright.PartHeld, ballot)
	findsRaised    = recovers(none, keelwright.PartHeld, ballot)
)

// Each step is taken while the standby is cut off. Its reports are what other replicas could then say on
// the strength of it. The last of them changes nothing, and must still be true after a failover.
var steps = []struct {
	name         string
	before, step call
	reports      []call
	total        int64
}{
	{"prepare", nil, prepares, []call{prepares, findsHeld}, 0},
	{"commit", prepares, commits, []call{prepares, commits, listsNothing, findsCommitted}, 1},
	{"abort", prepares, aborts, []call{aborts, listsNothing}, 0},
	{"veto", nil, vetoes, []call{vetoes, refuses(keelwright.ErrVetoed)}, 0},
	{"raise", prepares, raises, []call{raises, findsRaised}, 0},
	{"forget", nil, forgets, []call{forgets, refuses(keelwright.ErrForgotten)}, 0},
}

// A Pair is a primary and a synchronous standby, for one test.
type Pair struct {
	*localdb.Pair
	dialect *Dialect
}

// Pair starts one.
func (d *Dialect) Pair(t *testing.T) Pair {
	pair, err := localdb.NewPair(d.Kind)
	Check(t, err)
	t.Cleanup(func() { Check(t, pair.CloseOrKeep(t.Failed())) })
	return Pair{pair, d}
}

// Database makes one on the primary.
func (p Pair) Database(t *testing.T) *Database { return p.dialect.databaseOn(t, p.Primary) }

// Promoted is the same database on the standby.
func (p Pair) Promoted(db *Database) *Database {
	moved := *db
	moved.server, moved.DSN = p.Standby, db.dialect.dsn(p.Standby.Address, db.name)
	var err error
	moved.DB, err = p.Standby.Open(db.name)
	Check(db.t, err)
	db.t.Cleanup(func() { Check(db.t, moved.Close()) })
	return &moved
}

func (db *Database) replica() Store { return db.Store().(Store) }

// Interrupt cancels the statements that wait for the standby, as an operator might, and counts them.
func (db *Database) Interrupt() (n int) {
	cancel := `KILL QUERY %d`
	if db.dialect.Kind == localdb.Postgres {
		cancel = `SELECT pg_cancel_backend(%d)`
	}
	rows, err := db.Query(db.dialect.waiting())
	Check(db.t, err)
	defer rows.Close()
	for ; rows.Next(); n++ {
		var session int64
		Check(db.t, rows.Scan(&session))
		_, _ = db.Exec(fmt.Sprintf(cancel, session)) // fails if the session has ended
	}
	Check(db.t, rows.Err())
	return n
}

// NothingIsReportedBeforeTheStandbyHasIt cuts off the standby during each kind of step, and cancels every
// wait for it. The primary then shows the step to all, and tells its sender that it succeeded.
func (d *Dialect) NothingIsReportedBeforeTheStandbyHasIt(t *testing.T) {
	pair, ctx := d.Pair(t), t.Context()
	var databases []*Database
	for _, s := range steps {
		db := pair.Database(t)
		databases = append(databases, db)
		db.Do(d.Among(`SELECT 1`, `DO 0`, `SET GLOBAL rpl_semi_sync_source_wait_point = AFTER_COMMIT`)) // or MySQL would show nothing
		calls := append([]call{s.step}, s.reports...)
		var replicas []Store
		for range calls {
			replicas = append(replicas, db.replica())
		}
		if s.before != nil {
			Check(t, s.before(ctx, replicas[0]))
		}
		Check(t, pair.Cut())

		var results []<-chan error
		for i, c := range calls {
			// The call is repeated after an error, as a participant would.
			results = append(results, Go(func() error {
				for c(ctx, replicas[i]) != nil && ctx.Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				return replicas[i].Sync(ctx)
			}))
			if i == 0 {
				Eventually(t, "the step waits for the standby", func() bool { return db.Interrupt() > 0 })
			}
		}
		for until := time.Now().Add(quiet); time.Now().Before(until); time.Sleep(5 * time.Millisecond) {
			db.Interrupt()
		}
		for i, result := range results {
			if len(result) > 0 {
				t.Errorf("%s: call %d succeeded although the standby was cut off", s.name, i)
			}
		}
		Check(t, pair.Heal())
		for i, result := range results {
			Eventually(t, fmt.Sprintf("%s: call %d succeeds", s.name, i), func() bool { return len(result) > 0 })
			Check(t, errors.Join(<-result, replicas[i].Close()))
		}
	}

	Check(t, pair.FailOver())
	for i, s := range steps {
		db := pair.Promoted(databases[i])
		if err := s.reports[len(s.reports)-1](ctx, db.replica()); err != nil {
			t.Errorf("%s: after the failover: %v", s.name, err)
		}
		db.WantTotal(s.total)
	}
}

// AFailoverKeepsEveryVote has one store carry on from the primary to the standby. A part that the standby
// never received got no vote, from either replica, and a commit of it is reported.
func (d *Dialect) AFailoverKeepsEveryVote(t *testing.T) {
	pair, ctx := d.Pair(t), t.Context()
	db := pair.Database(t)
	proxied, proxy := db.Proxied()
	store, other := proxied.(Store), db.replica()
	voted := []keelwright.Request{withRoster(Request(1, "a"), 8), withRoster(Request(2, "b"), keelwright.MaxRosterBytes)}
	for _, req := range voted {
		Check(t, store.Prepare(ctx, req))
	}
	Eventually(t, "the standby is refused", func() bool {
		_, err := d.Open(ctx, pair.Standby.DSN(db.name)) // it may not have made the database yet
		if err == nil {
			t.Fatal("a store was opened on the standby")
		}
		return strings.Contains(err.Error(), "connect to the primary")
	})

	Check(t, pair.Cut())
	unvoted := Request(3, "c")
	first := Go(func() error { return store.Prepare(ctx, unvoted) })
	Eventually(t, "the prepare waits for the standby", func() bool { return db.Number(d.waiters()) > 0 })
	second := Go(func() error { return errors.Join(other.Prepare(ctx, unvoted), other.Sync(ctx)) })
	time.Sleep(quiet)
	Check(t, pair.FailOver())
	if <-first == nil || <-second == nil {
		t.Error("a replica voted for a part that the standby does not have")
	}

	proxy.Redirect(pair.Standby.Address)
	for _, req := range voted {
		var got keelwright.Record
		Eventually(t, "the store has reconnected", func() bool {
			var err error
			got, err = store.Recover(ctx, req.Part, none)
			return err == nil
		})
		if got.State != keelwright.PartHeld || !bytes.Equal(got.Roster, req.Roster) {
			t.Errorf("after the failover, the part's state is %d and its roster has %d bytes of %d", got.State, len(got.Roster), len(req.Roster))
		}
		Eventually(t, "the commit succeeds", func() bool { return store.Commit(ctx, req.Part) == nil })
	}
	Eventually(t, "the loss is reported", func() bool {
		err := store.Commit(ctx, unvoted.Part)
		if err == nil {
			t.Fatal("a commit of a part that the store does not have succeeded")
		}
		return errors.Is(err, keelwright.ErrLost)
	})
	pair.Promoted(db).WantTotal(2)
}

func (d *Dialect) waiters() string { return `SELECT COUNT(*) FROM (` + d.waiting() + `) AS waiting` }

// waiting lists the sessions that wait for the standby.
func (d *Dialect) waiting() string {
	if d.Kind == localdb.Postgres {
		return `SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'`
	}
	return `SELECT id FROM information_schema.processlist WHERE state LIKE 'Waiting for semi-sync%'`
}

// WantWarning checks that Open warns of the standby after desynchronize has been called, and not before.
func (db *Database) WantWarning(desynchronize func()) {
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	warns := func() bool {
		Check(db.t, db.Store().Close())
		return strings.Contains(logged.String(), "waits for none of its standbys")
	}
	if warns() {
		db.t.Fatal("it warned of a synchronous standby")
	}
	desynchronize()
	Eventually(db.t, "it warns", warns)
}
