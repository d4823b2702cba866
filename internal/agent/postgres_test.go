package agent

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/postgres"
)

// A hosted is the service "yard", whose records an agent keeps in PostgreSQL.
type hosted struct {
	*testing.T
	cluster  *keelwrighttest.Cluster
	config   Config
	between  *localdb.Proxy // the agent and the database
	db       *sql.DB
	handler  *atomic.Pointer[func(context.Context, *pgx.Conn) error]
	handling *atomic.Pointer[reference.Scope] // stored as each handler begins, and again as it ends
	library  *reference.Library
}

func (h *hosted) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// scopeKey gives a handler its own scope, which may not be the latest.
type scopeKey struct{}

var turns = make(chan struct{}, 4)

// fewAtOnce makes a test parallel with up to three others. Each has a server and a cluster with real deadlines, and
// scripts/test allows a package about four cores, however many the machine has.
func fewAtOnce(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

func newHosted(t *testing.T) *hosted {
	server := must(localdb.New(localdb.Postgres))
	return hostedOn(t, server, server)
}

// hostedOn closes servers when the test ends.
func hostedOn(t *testing.T, server *localdb.Server, servers io.Closer) *hosted {
	h := &hosted{T: t, cluster: keelwrighttest.New(t), between: must(localdb.NewProxy(server.Address)), db: must(server.Open(""))}
	h.handler = new(atomic.Pointer[func(context.Context, *pgx.Conn) error])
	h.handling = new(atomic.Pointer[reference.Scope])
	dir := must(os.MkdirTemp("", "")) // the path of a socket must be short
	t.Cleanup(func() {
		if err := errors.Join(h.db.Close(), h.between.Close(), servers.Close(), os.RemoveAll(dir)); err != nil {
			t.Error(err)
		}
	})
	must(h.db.Exec(`CREATE TABLE keys (k text PRIMARY KEY)`))
	h.config = Config{Client: h.cluster.ClientProfile("desk"), Service: h.cluster.ServiceProfile("yard"),
		Socket: filepath.Join(dir, "agent"), Postgres: h.between.DSN(""), Connections: 8}
	h.library = reference.Open(t.Context(), h.config.Socket, func(s *reference.Scope, _ []byte) ([]byte, error) {
		h.handling.Store(s)
		defer h.handling.Store(s)
		conn, err := s.Database(t.Context())
		if err != nil {
			return nil, err
		}
		return nil, (*h.handler.Load())(context.WithValue(t.Context(), scopeKey{}, s), conn)
	})
	return h
}

// start runs the agent until the test ends, or stop is called.
func (h *hosted) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, h.config, slog.New(slog.DiscardHandler)) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			h.Error(err)
		}
	})
	h.Cleanup(stop)
	h.eventually("the library connects", h.library.Connected)
	h.cluster.Await("yard")
	return stop
}

func (h *hosted) eventually(what string, holds func() bool) {
	h.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			h.Fatalf("it is still not true that %s", what)
		}
	}
}

// exec has the application handle one payload, and returns once the outcome has been applied.
func (h *hosted) exec(handler func(context.Context, *pgx.Conn) error) error {
	h.handler.Store(&handler)
	_, err := h.cluster.Client().Exec(h.Context(), []keelwright.Op{{Service: "yard"}}, keelwright.ReadYourWrites())
	h.handling.Load() // the race detector cannot see that the sockets have ordered the handler before this
	return err
}

func (h *hosted) value(query string) (v string) {
	h.Helper()
	h.check(h.db.QueryRow(query).Scan(&v))
	return v
}

// want checks the committed keys, and deletes them.
func (h *hosted) want(keys string) {
	h.Helper()
	if got := h.value(`WITH gone AS (DELETE FROM keys RETURNING k) SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM gone`); got != keys {
		h.Errorf("the committed keys are %q, want %q", got, keys)
	}
}

func insert(key string) string { return "INSERT INTO keys VALUES ('" + key + "')" }

// statements returns a handler that sends each, and notes the tag or the error of each, and the state after it.
func statements(transcript *string, all ...string) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		var lines []string
		for _, statement := range all {
			tag, err := conn.Exec(ctx, statement)
			line, _, _ := strings.Cut(tag.String(), " ")
			if e, ok := errors.AsType[interface {
				error
				SQLState() string
			}](err); ok {
				line = e.SQLState()
			}
			lines = append(lines, fmt.Sprintf("%s/%c", line, conn.PgConn().TxStatus()))
		}
		*transcript = strings.Join(lines, " ")
		return nil
	}
}

func TestTheProxy(t *testing.T) {
	all := newHosted(t)
	all.start()
	run := func(name string, f func(*hosted)) {
		t.Run(name, func(t *testing.T) {
			h := *all
			h.T = t
			f(&h)
		})
	}

	run("answers as the server itself does", func(h *hosted) {
		direct := must(pgx.Connect(h.Context(), h.config.Postgres))
		defer direct.Close(h.Context())
		for _, script := range [][]string{
			{insert("a"), insert("a"), "", "-- nothing", insert("b") + "; " + insert("a"), "COMMIT", "ROLLBACK"},
			{"BEGIN", insert("a"), "BEGIN", "COMMIT", "begin work;", insert("b"), "/* undo */ ABORT", "START TRANSACTION READ WRITE", "END"},
			{"BEGIN", insert("a"), insert("a"), insert("b"), "BEGIN", "COMMIT", insert("c")},
			{"BEGIN", insert("a"), "SAVEPOINT s", insert("a"), "SELECT 1", "ROLLBACK TO s", insert("b"), "RELEASE s", "COMMIT"},
			{"BEGIN ISOLATION LEVEL READ COMMITTED", "SET LOCAL search_path = nowhere", insert("a"), "ROLLBACK", insert("b")},
			{"BEGIN", insert("a"), "-- nothing to commit", "ROLLBACK", "-- begin", insert("b"), "ROLLBACK"},
			{"-- ends at a return\r" + insert("a"), "-- no /* block\n" + insert("b") + " -- */"},
		} {
			var got, want string
			h.check(statements(&want, script...)(h.Context(), direct))
			keys := h.value(`SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM keys`)
			h.want(keys)
			if h.check(h.exec(statements(&got, script...))); got != want {
				h.Errorf("%q gave\n%s, and the server gives\n%s", script, got, want)
			}
			h.want(keys)
		}
	})

	run("lets no statement end the work early, or hide a transaction", func(h *hosted) {
		for _, statement := range []string{
			"SELECT 1; COMMIT", "SELECT 1; ROLLBACK; " + insert("x"), "ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "PREPARE TRANSACTION 'mine'",
			"BEGIN; " + insert("x"), "SELECT 1; DEALLOCATE ALL", "PREPARE p AS SELECT 1", "SET search_path = other", "COPY keys FROM STDIN",
			"SELECT pg_terminate_backend(pg_backend_pid())",
		} {
			var got string
			if err := h.exec(statements(&got, insert("a"), statement, insert("b"))); !errors.Is(err, keelwright.ErrAborted) {
				h.Errorf("with %q, which gave %s, Exec = %v", statement, got, err)
			}
			h.want("")
		}
		h.check(h.exec(statements(new(string), insert("a"))))
		h.want("a")
	})

	run("fails a transaction that it has refused a statement of", func(h *hosted) {
		var got string
		h.check(h.exec(statements(&got, "BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN", insert("a"), "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", insert("b"), "COMMIT")))
		if want := "0A000/I BEGIN/T INSERT/T 0A000/E 25P02/E ROLLBACK/I"; got != want {
			h.Errorf("got %s, want %s", got, want)
		}
		h.want("")
	})

	run("does not let a handler lose the changes of an open transaction in silence", func(h *hosted) {
		for _, hangUp := range []bool{false, true} {
			err := h.exec(func(ctx context.Context, conn *pgx.Conn) error {
				if _ = statements(new(string), "BEGIN", insert("a"))(ctx, conn); hangUp {
					defer time.Sleep(50 * time.Millisecond) // for the proxy to see it first
					return conn.Close(ctx)
				}
				return nil
			})
			if err == nil || !strings.Contains(err.Error(), "transaction open") {
				h.Errorf("Exec = %v", err)
			}
			h.want("")
		}
	})

	run("does not let the function of a client do so either", func(h *hosted) {
		reply := h.library.Do(stream.Request{Op: "run"}, func(s *reference.Scope) error {
			return statements(new(string), insert("a"), "BEGIN", insert("b"))(h.Context(), must(s.Database(h.Context())))
		})
		if reply.Error == nil || !strings.Contains(reply.Error.Message, "transaction open") {
			h.Errorf("run gave %+v", reply)
		}
		h.want("")
	})

	run("commits or undoes a batch as one", func(h *hosted) {
		h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			for keys, fails := range map[string]bool{"abc": false, "ded": true} {
				var batch pgx.Batch
				for _, key := range keys {
					batch.Queue("INSERT INTO keys VALUES ($1)", string(key))
				}
				if err := conn.SendBatch(ctx, &batch).Close(); (err != nil) != fails {
					return fmt.Errorf("the batch %s gave %v", keys, err)
				}
			}
			return nil
		}))
		h.want("abc")
	})

	run("keeps a portal open between fetches", func(h *hosted) {
		var got string
		h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			wire := conn.PgConn().Frontend()
			for _, messages := range [][]pgproto3.FrontendMessage{
				{&pgproto3.Parse{Name: "s", Query: "SELECT generate_series(1, 3)"}, &pgproto3.Bind{PreparedStatement: "s", DestinationPortal: "p"},
					&pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Flush{}},
				{&pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Close{ObjectType: 'P', Name: "p"}, &pgproto3.Sync{}},
			} {
				for _, m := range messages {
					wire.Send(m)
				}
				if err := wire.Flush(); err != nil {
					return err
				}
				for done := false; !done; {
					m, err := conn.PgConn().ReceiveMessage(ctx)
					if err != nil {
						return err
					}
					name := strings.TrimPrefix(fmt.Sprintf("%T ", m), "*pgproto3.")
					got, done = got+name, name == "PortalSuspended " || name == "ReadyForQuery "
				}
			}
			return nil
		}))
		if want := "ParseComplete BindComplete DataRow DataRow PortalSuspended DataRow CommandComplete CloseComplete ReadyForQuery "; got != want {
			h.Errorf("got %s, want %s", got, want)
		}
	})

	run("runs nothing without the password and a scope that is open", func(h *hosted) {
		var kept *pgx.Conn
		h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) (err error) {
			if kept, err = pgx.ConnectConfig(ctx, conn.Config()); err == nil {
				_, err = kept.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'")
			}
			return err
		}))
		defer kept.Close(h.Context())
		config := kept.Config()
		fresh := must(pgx.ConnectConfig(h.Context(), config))
		defer fresh.Close(h.Context())
		for _, c := range []struct {
			conn             *pgx.Conn
			statement, words string
		}{{kept, insert("a"), "has ended"}, {fresh, insert("a"), "SET keelwright.scope"}, {fresh, "SET keelwright.scope = 'guess'", "has ended"}} {
			if _, err := c.conn.Exec(h.Context(), c.statement); err == nil || !strings.Contains(err.Error(), c.words) {
				h.Errorf("%s gave %v", c.statement, err)
			}
		}
		config.Password = "guess"
		if _, err := pgx.ConnectConfig(h.Context(), config); err == nil || !strings.Contains(err.Error(), "not the password") {
			h.Errorf("a wrong password gave %v", err)
		}
		h.want("")
		if mode := must(os.Stat(h.config.Socket)).Mode(); mode&0o007 != 0 {
			h.Errorf("the socket has the mode %v", mode)
		}
	})
}

// The agent's PREPARE TRANSACTION is still on its way when the agent stops. It lands after the next agent has
// looked for held parts.
func TestAPrepareThatLandsLateIsReleased(t *testing.T) {
	h := newHosted(t)
	stop := h.start()
	caught, ended := h.between.Catch("PREPARE TRANSACTION"), make(chan error)
	go func() { ended <- h.exec(statements(new(string), insert("a"))) }()
	late := <-caught
	late.HangUp()
	if err := <-ended; !errors.Is(err, keelwright.ErrAborted) {
		t.Fatalf("Exec = %v", err)
	}
	stop()
	h.eventually("the library notices", func() bool { return !h.library.Connected() })
	h.start()
	late.Deliver()
	h.eventually("its locks are released", func() bool { return h.value(`SELECT count(*) FROM pg_locks WHERE relation = 'keys'::regclass`) == "0" })
	h.want("")
}

// docs/concepts/guarantees.md: "Work that is not prepared holds its locks for three seconds at most".
func TestTheLeaseEndsAStatementWhileCommitsAreSlow(t *testing.T) {
	for name, slow := range map[string]int{"every connection for outcomes is waiting": 8, "control: none is": 0} {
		t.Run(name, func(t *testing.T) {
			h := newHosted(t)
			h.start()
			nothing := statements(new(string))
			h.handler.Store(&nothing)
			for range slow { // as on a disk whose syncs are slow
				caught := h.between.Catch("COMMIT PREPARED")
				must(h.cluster.Client().Commit(t.Context(), keelwright.Op{Service: "yard"}))
				defer (<-caught).Deliver()
			}
			go h.library.Do(stream.Request{Op: "run", TimeoutMs: 2500}, func(s *reference.Scope) error {
				return statements(new(string), insert("a"), "SELECT pg_sleep(8)")(t.Context(), must(s.Database(t.Context())))
			})
			locked := func() bool { return h.value(`SELECT count(*) FROM pg_locks WHERE relation = 'keys'::regclass`) != "0" }
			h.eventually("the work has its lock", locked)
			began := time.Now()
			h.eventually("the lock is released", func() bool { return !locked() })
			if took := time.Since(began); took > 4*time.Second {
				t.Errorf("the lock was held for %v", took.Round(time.Second))
			}
		})
	}
}

func TestAFailoverKeepsWhatTheAgentVotedFor(t *testing.T) {
	pair := must(localdb.NewPair(localdb.Postgres))
	h := hostedOn(t, pair.Primary, pair)
	h.start()
	begin := func(key string) <-chan error {
		ended := make(chan error, 1)
		go func() { ended <- h.exec(statements(new(string), "SET LOCAL synchronous_commit = off", insert(key))) }()
		return ended
	}

	// A server whose wait for the standby is cancelled reports success, with only a warning.
	h.check(pair.Cut())
	ended := begin("a")
	h.eventually("the transaction is decided", func() bool {
		h.value(`SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
		return len(ended) > 0
	})
	if err := <-ended; !errors.Is(err, keelwright.ErrAborted) {
		t.Fatalf("without the standby, Exec = %v", err)
	}
	h.check(pair.Heal())
	h.eventually("its part is released", func() bool { return h.value(`SELECT count(*) FROM pg_prepared_xacts`) == "0" })

	caught := h.between.Catch("COMMIT PREPARED")
	ended = begin("b")
	commit := <-caught
	h.check(errors.Join(pair.FailOver(), h.db.Close()))
	h.db = must(pair.Standby.Open(""))
	h.between.Redirect(pair.Standby.Address)
	commit.HangUp()
	commit.Deliver()
	h.check(<-ended)
	h.want("b")
}

// A coordinator that takes over asks for the votes again, so the store may be asked to prepare a part in any state.
func TestARepeatedPrepareChangesNothing(t *testing.T) {
	h, ctx := newHosted(t), t.Context()
	a := &agent{Config: h.config, logger: slog.New(slog.DiscardHandler), server: stream.NewServer(slog.New(slog.DiscardHandler))}
	records := must(postgres.Open(ctx, a.Postgres, postgres.NoHandler))
	defer records.Close()
	store := a.server.Store(records)
	h.check(a.startProxy(ctx))
	defer a.close()
	a.server.Service = h.idleService()
	go a.server.Serve(ctx, must(a.listen(unixPrefix+a.Socket, nil)))
	h.eventually("the library connects", h.library.Connected)
	var n atomic.Int32
	handler := func(ctx context.Context, conn *pgx.Conn) error { // each run has a row of its own, so none waits for another
		_, err := conn.Exec(ctx, insert(fmt.Sprint(n.Add(1))))
		return err
	}
	h.handler.Store(&handler)

	part := func(n byte) keelwright.Request {
		return keelwright.Request{Part: keelwright.Part{Tx: keelwright.ID{27: n}, Service: "yard"}, Roster: []byte("roster")}
	}
	once, vetoed := part(1), part(2)
	h.check(errors.Join(store.Prepare(ctx, once), store.Prepare(ctx, once), store.Commit(ctx, once.Part), store.Prepare(ctx, once), store.Commit(ctx, once.Part)))
	must(store.Recover(ctx, vetoed.Part, keelwright.Register{}))
	if store.Prepare(ctx, vetoed) == nil {
		t.Error("a vetoed part was prepared")
	}
	h.check(store.Forget(ctx, []keelwright.Epoch{{Number: 1}}))
	if err := store.Prepare(ctx, once); !errors.Is(err, keelwright.ErrForgotten) {
		t.Errorf("below the floor, Prepare = %v", err)
	}
	if held := must(store.Held(ctx)); len(held) > 0 {
		t.Errorf("it holds %v", held)
	}
	h.want("1")
}

// idleService only lends a server the name "yard". Its own store is empty, so it leaves the test's parts alone.
func (h *hosted) idleService() *keelwright.Service {
	empty := must(embedded.Open(h.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	service := must(keelwright.Start(context.Background(), h.config.Service, empty))
	h.Cleanup(func() { h.check(errors.Join(service.Close(), empty.Close())) })
	return service
}

// One that ran on would serve nothing, and no supervisor would start it again.
func TestAnAgentEndsWhenItsStoreIsTurnedAway(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()()
	must(h.db.Exec(`DROP SCHEMA public CASCADE; CREATE SCHEMA public`))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := Run(ctx, h.config, slog.New(slog.DiscardHandler)); !errors.Is(err, keelwright.ErrWrongStore) || ctx.Err() != nil {
		t.Errorf("Run = %v, and its context has %v", err, ctx.Err())
	}
}
