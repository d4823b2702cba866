package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// setReadOnly returns once every session has the setting, and no lease is older.
func setReadOnly(t *testing.T, db *sqltest.Database, value string) {
	db.Do(`ALTER SYSTEM SET default_transaction_read_only = `+value, `SELECT pg_reload_conf()`)
	sqltest.Eventually(t, "the server has reloaded", func() bool {
		return db.Number(`SELECT (current_setting('default_transaction_read_only') = '`+value+`')::int`) == 1
	})
	time.Sleep(2 * sqlstore.LeaseTerm)
}

func proxyTo(t *testing.T, server localdb.Address) *localdb.Proxy {
	proxy, err := localdb.NewProxy(server)
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, proxy.Close()) })
	return proxy
}

// usualPooler has PgBouncer's own defaults, but for any settings.
func usualPooler(t *testing.T, server localdb.Address, db *sqltest.Database, settings ...string) *localdb.Pooler {
	pooler, err := localdb.NewPooler(server, db.Name(),
		append([]string{"default_pool_size = 20", "server_round_robin = 0", "server_login_retry = 15"}, settings...)...)
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, pooler.Close()) })
	return pooler
}

// A site is a pair of servers, as the stores of one test reach them.
type site struct {
	sqltest.Pair
	toOld  *localdb.Proxy // is the old primary's machine
	moving *localdb.Proxy // is an address that the switchover moves, and leaves its connections open
	behind *localdb.Proxy // is another, behind a pooler
}

// Each route returns a connection string, and any keywords that package postgres needs besides.
var routes = map[string]func(*testing.T, *site, *sqltest.Database) (dsn, direct string){
	"several hosts": func(_ *testing.T, s *site, db *sqltest.Database) (string, string) {
		return s.toOld.DSN(db.Name()) + "&host=" + s.toOld.Dir + "," + s.Standby.Dir, ""
	},
	"a proxy": func(_ *testing.T, s *site, db *sqltest.Database) (string, string) { return s.moving.DSN(db.Name()), "" },
	"one pooler": func(t *testing.T, s *site, db *sqltest.Database) (string, string) {
		pooler := usualPooler(t, s.behind.Address, db)
		return pooler.DSN(), strings.TrimPrefix(pooler.StoreDSN(), pooler.DSN()) + "&direct_host=" + s.moving.Dir
	},
	"a pooler for each server": func(t *testing.T, s *site, db *sqltest.Database) (string, string) {
		first, second := usualPooler(t, s.toOld.Address, db), usualPooler(t, s.Standby.Address, db)
		return first.DSN() + "&host=" + first.Dir() + "," + second.Dir(),
			strings.TrimPrefix(first.StoreDSN(), first.DSN()) + "&direct_host=" + s.toOld.Dir + "," + s.Standby.Dir
	},
}

// Each way keeps the old primary from taking writes.
var waysOfSwitching = map[string]func(*testing.T, *site, *sqltest.Database){
	"stopped":   func(_ *testing.T, s *site, _ *sqltest.Database) { s.Primary.Kill() },
	"read-only": func(t *testing.T, _ *site, db *sqltest.Database) { setReadOnly(t, db, "on") },
	"a standby": func(t *testing.T, s *site, _ *sqltest.Database) {
		s.Primary.Kill()
		sqltest.Check(t, errors.Join(os.WriteFile(filepath.Join(s.Primary.DataDir(), "standby.signal"), nil, 0o644), s.Primary.Start()))
	},
	"unreachable": func(_ *testing.T, s *site, _ *sqltest.Database) {
		for _, proxy := range []*localdb.Proxy{s.toOld, s.moving, s.behind} {
			proxy.Silence()
		}
		s.Primary.Kill()
	},
}

type closingStore interface {
	keelwright.Store
	Close() error
}

// Each store counts its parts in the table of counts.
var switchedStores = map[string]func(ctx context.Context, dsn, direct string) (closingStore, error){
	"postgres": func(ctx context.Context, dsn, direct string) (closingStore, error) {
		return postgres.Open(ctx, dsn+direct, count)
	},
	"reserve": func(ctx context.Context, dsn, _ string) (closingStore, error) {
		counts := &reserve.Rows{Table: "counts", Columns: []string{"k", "n"}}
		return reserve.Open(ctx, dsn, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
			hold.Insert(counts, sqltest.Row(req), 1)
			return nil
		}, counts)
	},
}

// A switched store is one replica, by one route.
type switched struct {
	name  string
	db    *sqltest.Database
	store closingStore
	pool  *sql.DB // nil for reservations
	other func(dsn string) (closingStore, error)
}

// The write on the new primary is another replica's, so nothing that a store does itself tells it of the switchover.
func TestNoRouteLosesOrDeniesAWriteInAnySwitchover(t *testing.T) {
	t.Parallel()
	for way, freeze := range waysOfSwitching {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			pair, ctx := dialect.Pair(t), keelwright.Outside(t.Context())
			at := &site{pair, proxyTo(t, pair.Primary.Address), proxyTo(t, pair.Primary.Address), proxyTo(t, pair.Primary.Address)}
			var all []switched
			for route, lead := range routes {
				for kind, open := range switchedStores {
					s := switched{name: kind + " by " + route, db: pair.Database(t)}
					if kind == "reserve" { // whose rows may have no key that it does not guard
						s.db.Do(`ALTER TABLE counts DROP CONSTRAINT counts_pkey`)
					}
					dsn, direct := lead(t, at, s.db)
					store, err := open(ctx, dsn, direct)
					sqltest.Check(t, err)
					t.Cleanup(func() { sqltest.Check(t, store.Close()) })
					if withPool, ok := store.(*postgres.Store); ok {
						s.pool = withPool.DB(nil)
						t.Cleanup(func() { sqltest.Check(t, s.pool.Close()) })
					}
					s.store, s.other = store, func(dsn string) (closingStore, error) { return open(ctx, dsn, "") }
					all = append(all, s)
				}
			}
			each := func(step func(switched) error) {
				t.Helper()
				var steps sync.WaitGroup
				for _, s := range all {
					steps.Go(func() {
						if err := step(s); err != nil {
							t.Errorf("%s: %v", s.name, err)
						}
					})
				}
				if steps.Wait(); t.Failed() {
					t.FailNow()
				}
			}
			held, confirmed := sqltest.Request(1, "held"), sqltest.Request(2, "confirmed")
			each(func(s switched) error { // the control
				_, err := s.read(ctx, time.Minute)
				return errors.Join(err, s.store.Prepare(ctx, held))
			})

			if freeze(t, at, all[0].db); way == "read-only" { // and its standby still acknowledges whatever it is sent
				each(func(s switched) error {
					if err := s.store.Prepare(ctx, sqltest.Request(3, "frozen")); !strings.Contains(fmt.Sprint(err), "read-only") {
						return fmt.Errorf("on a read-only server, Prepare = %v", err)
					}
					if _, err := s.store.Recover(ctx, held.Part, keelwright.Register{}); err == nil {
						return errors.New("a read-only server has reported a held part")
					}
					return nil
				})
			}
			sqltest.Check(t, pair.Promote())
			at.moving.Redirect(pair.Standby.Address)
			at.behind.Redirect(pair.Standby.Address)
			each(func(s switched) error {
				other, err := s.other(pair.Standby.DSN(s.db.Name()))
				if err != nil {
					return err
				}
				if err := errors.Join(other.Prepare(ctx, confirmed), other.Commit(ctx, confirmed.Part), other.Close()); err != nil {
					return err
				}
				if n, err := s.read(ctx, time.Second); s.pool != nil && err == nil && n != 1 {
					return errors.New("the pool has denied a confirmed write")
				}
				if err := s.soon(ctx, func(ctx context.Context) error { return s.store.Confirm(ctx, confirmed.Part) }); errors.Is(err, keelwright.ErrLost) {
					return errors.New("the store has denied a confirmed write")
				}
				return nil
			})

			at.behind.HangUp() // as the guide asks, since a pooler keeps its sessions on a server that is up
			each(func(s switched) error {
				next := sqltest.Request(4, "next")
				err := s.eventually(ctx, func(ctx context.Context) error { return s.store.Commit(ctx, held.Part) })
				if err == nil {
					err = s.eventually(ctx, func(ctx context.Context) error { return s.store.Prepare(ctx, next) })
				}
				if err == nil {
					err = s.eventually(ctx, func(ctx context.Context) error { return s.store.Commit(ctx, next.Part) })
				}
				if err != nil || s.pool == nil {
					return err
				}
				var n int
				err = s.eventually(ctx, func(ctx context.Context) (err error) { n, err = s.read(ctx, time.Minute); return err })
				if err == nil && n != 3 {
					return fmt.Errorf("the pool reads %d of 3 rows", n)
				}
				return err
			})
			for _, s := range all {
				pair.Promoted(s.db).WantTotal(3)
			}
			for _, proxy := range []*localdb.Proxy{at.toOld, at.moving, at.behind} {
				proxy.HangUp() // or closing would wait for a silent server
			}
		})
	}
}

func (s switched) read(ctx context.Context, limit time.Duration) (n int, err error) {
	if s.pool != nil {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		err = s.pool.QueryRowContext(ctx, `SELECT count(*) FROM counts`).Scan(&n)
	}
	return n, err
}

func (switched) soon(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return call(ctx)
}

// eventually repeats a call as a participant would. It outlasts PgBouncer's pauses between logins.
func (s switched) eventually(ctx context.Context, call func(context.Context) error) (err error) {
	for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(200 * time.Millisecond) {
		if err = s.soon(ctx, call); err == nil {
			break
		}
	}
	return err
}

// The handler began while the server was writable, and the standby still acknowledges the prepare.
func TestNoVoteFollowsTheFreezingOfItsServer(t *testing.T) {
	t.Parallel()
	db, ctx := dialect.Pair(t).Database(t), t.Context()
	running, resume := make(chan struct{}), make(chan struct{})
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		if string(req.Payload) == "slow" { // no transaction is open yet, so none runs out of time
			close(running)
			<-resume
		}
		return count(ctx, tx, req)
	})
	held := sqltest.Request(1, "held")
	sqltest.Check(t, store.Prepare(ctx, held)) // the control
	vote := sqltest.Go(func() error { return store.Prepare(ctx, sqltest.Request(2, "slow")) })
	<-running
	setReadOnly(t, db, "on")
	close(resume)
	if err := <-vote; !strings.Contains(fmt.Sprint(err), "read-only") {
		t.Errorf("Prepare = %v", err)
	}

	// Such a server releases a part's locks, but a standby that was promoted meanwhile would still have them.
	other := open(t, db.DSN, count)
	if err := other.Commit(ctx, held.Part); !strings.Contains(fmt.Sprint(err), "read-only") {
		t.Errorf("Commit = %v", err)
	}
	db.WantTotal(1)
	setReadOnly(t, db, "off")
	sqltest.Check(t, errors.Join(other.Commit(ctx, held.Part), store.Prepare(ctx, sqltest.Request(3, "later"))))
}

// The pooler's first session stays on the old primary, and its second is made after the switchover. It lends them in turn.
func TestAPoolerWithSessionsOnTwoServersDeniesNoWrite(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.Pair(t), keelwright.Outside(t.Context())
	db, behind := pair.Database(t), proxyTo(t, pair.Primary.Address)
	poolers := map[string]*localdb.Pooler{}
	for _, mode := range []string{"cache_describe", "exec", "simple_protocol"} {
		poolers[mode] = usualPooler(t, behind.Address, db, "server_round_robin = 1")
	}
	setReadOnly(t, db, "on")
	sqltest.Check(t, pair.Promote())
	behind.Redirect(pair.Standby.Address)
	promoted := pair.Promoted(db)
	promoted.Do(`INSERT INTO counts VALUES ('k', 1)`)

	for mode, pooler := range poolers {
		onOld := lend(t, pooler.DSN()) // keeps the pooler from lending the old primary's session for now
		_, err := onOld.Run(ctx, `BEGIN`)
		sqltest.Check(t, err)
		pool := open(t, pooler.StoreDSN()+"&direct_host="+pair.Standby.Dir+"&default_query_exec_mode="+mode, count).DB(nil)
		var n int
		read := func() error {
			return pool.QueryRowContext(ctx, `SELECT count(*) FROM counts WHERE k = $1`, "k").Scan(&n)
		}
		_, err = pool.ExecContext(ctx, `VACUUM counts`) // the control, with a statement that cannot share a transaction
		if sqltest.Check(t, errors.Join(err, read())); n != 1 {
			t.Fatalf("the control reads %d rows", n)
		}
		_, err = onOld.Run(ctx, `ROLLBACK`)
		sqltest.Check(t, err)
		refused := 0
		for range 20 {
			if err := read(); err != nil {
				refused++
			} else if n != 1 {
				t.Fatalf("in the mode %s, the pool has denied a confirmed write", mode)
			}
		}
		if sqltest.Check(t, pool.Close()); refused == 0 {
			t.Errorf("in the mode %s, no statement met the old primary's session", mode)
		}
	}
}

func TestALoanLeavesItsSessionToFollowTheServersSetting(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	store, l := open(t, db.DSN, postgres.NoHandler), lend(t, db.DSN)
	sqltest.Check(t, l.book(t, store, insertAny))
	_, err := l.Run(t.Context(), insertAny) // the control
	sqltest.Check(t, err)
	setReadOnly(t, db, "on")
	if _, err := l.Run(t.Context(), insertAny); !strings.Contains(fmt.Sprint(err), "read-only") {
		t.Errorf("on a read-only server, an ordinary write gave %v", err)
	}
}

func TestAServerThatIsDownBehindAPoolerIsNotCalledAStandby(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	_, err := switchedStores["reserve"](ctx, usualPooler(t, pair.Standby.Address, db).DSN(), "")
	if !strings.Contains(fmt.Sprint(err), "is a standby") { // the control
		t.Errorf("on a standby, Open = %v", err)
	}
	pooler := usualPooler(t, pair.Primary.Address, db)
	pair.Primary.Kill()
	for kind, open := range switchedStores {
		if _, err := open(ctx, pooler.DSN(), strings.TrimPrefix(pooler.StoreDSN(), pooler.DSN())); err == nil || strings.Contains(err.Error(), "standby") {
			t.Errorf("with the server down, %s.Open = %v", kind, err)
		}
	}
}
