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

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/postgres"
)

type handler = func(*reference.Scope) error

// A hosted is the service "yard", whose records an agent keeps in PostgreSQL.
type hosted struct {
	*testing.T
	cluster *keelwrighttest.Cluster
	config  Config
	between *localdb.Proxy // the agent and the database
	db      *sql.DB
	handler *atomic.Pointer[handler]
	handled *atomic.Int32
	pool    *pgxpool.Pool // the application's
	library *reference.Library
}

func (h *hosted) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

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
	h.handler = new(atomic.Pointer[handler])
	h.handled = new(atomic.Int32)
	dir := must(os.MkdirTemp("", "")) // the path of a socket must be short
	t.Cleanup(func() {
		if err := errors.Join(h.db.Close(), h.between.Close(), servers.Close(), os.RemoveAll(dir)); err != nil {
			t.Error(err)
		}
	})
	must(h.db.Exec(`CREATE TABLE keys (k text PRIMARY KEY)`))
	h.config = Config{Client: h.cluster.ClientProfile("desk"), Service: h.cluster.ServiceProfile("yard"),
		Socket: filepath.Join(dir, "agent"), Postgres: h.between.DSN(""), Connections: 8}
	h.pool = must(reference.NewPool(t.Context(), h.config.Postgres))
	t.Cleanup(func() { go h.pool.Close() }) // it waits for connections that a test has left hanging
	h.library = reference.Open(t.Context(), h.config.Socket, h.pool, func(s *reference.Scope, _ []byte) ([]byte, error) {
		defer h.handled.Add(1)
		s.MayDoNothing()
		return nil, (*h.handler.Load())(s)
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
func (h *hosted) exec(handler handler) error {
	h.handler.Store(&handler)
	_, err := h.cluster.Client().Exec(h.Context(), []keelwright.Op{{Service: "yard"}}, keelwright.ReadYourWrites())
	h.handled.Load() // the race detector cannot see that the sockets have ordered the handler before this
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
func statements(transcript *string, all ...string) handler {
	return func(s *reference.Scope) error {
		conn := s.Conn()
		*transcript = transcribe(all, func(statement string) (string, string, error) {
			tag, _, err := conn.Query(statement)
			return tag, conn.State, err
		})
		return nil
	}
}

func transcribe(statements []string, run func(string) (tag, state string, err error)) string {
	var lines []string
	for _, statement := range statements {
		tag, state, err := run(statement)
		line, _, _ := strings.Cut(tag, " ")
		if e, ok := errors.AsType[*pgconn.PgError](err); ok {
			line = e.Code
		}
		lines = append(lines, line+"/"+state)
	}
	return strings.Join(lines, " ")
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
				return statements(new(string), insert("a"), "SELECT pg_sleep(8)")(s)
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
	defer a.close()
	a.server.Service = h.idleService()
	go a.server.Serve(ctx, must(a.listen(unixPrefix+a.Socket, nil)))
	h.eventually("the library connects", h.library.Connected)
	var n atomic.Int32
	handler := func(s *reference.Scope) error { // each run has a row of its own, so none waits for another
		_, _, err := s.Conn().Query(insert(fmt.Sprint(n.Add(1))))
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
