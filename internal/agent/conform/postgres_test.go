package conform

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/localdb"
)

func TestServicesOnPostgreSQL(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.Postgres)
	check(t, err)
	t.Cleanup(func() { check(t, server.Close()) })

	t.Run("the documented statements pass", func(t *testing.T) {
		s := newSQLService(t, server, "documented", documented(t))
		if failed := failedCases(t, s.url); len(failed) > 0 {
			t.Error(failed)
		}
	})

	t.Run("a service whose overlapping commits fail as busy passes", func(t *testing.T) {
		statements := documented(t)
		statements["begin"] = "BEGIN; SET LOCAL lock_timeout = '5ms'"
		statements["apply"] = "INSERT INTO counts SELECT @service, @key FROM pg_sleep(0.02)"
		s := newSQLService(t, server, "busy", statements)
		if failed := failures(t, s.url, "overlapping calls for one part apply it once"); len(failed) > 0 {
			t.Error(failed)
		}
		if s.busyCommits.Load() == 0 {
			t.Error("no commit found its part busy, so nothing was shown")
		}
	})

	// This is what docs/agent.md once allowed: each call is a transaction, and reads before it writes.
	t.Run("a service that does not lock a missing record is caught applying twice", func(t *testing.T) {
		statements := documented(t)
		statements["lock the record"] = `SELECT coalesce(min(state), 'new'), (array_agg(change))[1]
			FROM (SELECT * FROM parts WHERE tx = @tx AND service = @service FOR UPDATE) AS found`
		statements["take a lock"] = `SELECT WHERE NOT EXISTS (SELECT FROM locks WHERE service = @service AND key = @key)`
		statements["hold"] = `WITH locked AS (INSERT INTO locks VALUES (@service, @key, @tx))
			INSERT INTO parts VALUES (@tx, @service, @series, @epoch, 'held', @payload, @roster)
			ON CONFLICT (tx, service) DO UPDATE SET state = 'held', change = @payload`
		s := newSQLService(t, server, "unlocked", statements)
		for _, name := range []string{"a stalled prepare does not apply its part again", "nor does one that the floor has passed meanwhile"} {
			if failed := strings.Join(failures(t, s.url, name), "; "); !strings.Contains(failed, "the count is 2, want 1") {
				t.Errorf("%q found %q, want a double apply", name, failed)
			}
		}
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// documented returns the statements of docs/agent.md, named by the start of their comments, and
// those of the test handler.
func documented(t *testing.T) map[string]string {
	page, err := os.ReadFile("../../../docs/agent.md")
	check(t, err)
	_, block, _ := strings.Cut(string(page), "```sql")
	block, _, _ = strings.Cut(block, "```")
	statements := map[string]string{
		"apply": "INSERT INTO counts VALUES (@service, @key)",
		"count": "SELECT count(*) FROM counts WHERE service = @service AND key = @key",
	}
	for _, step := range strings.Split(block, "\n-- ")[1:] {
		comment, statement, _ := strings.Cut(step, "\n")
		name, _, _ := strings.Cut(comment, ":")
		statements[name] = statement
	}
	return statements
}

// A sqlService follows the table of states in docs/agent.md, and takes no lock but by its statements.
type sqlService struct {
	url         string
	pool        *pgxpool.Pool
	statements  map[string]string
	busyCommits atomic.Int64
}

func newSQLService(t *testing.T, server *localdb.Server, name string, statements map[string]string) *sqlService {
	check(t, server.Create(name))
	s := connectSQLService(t, server.DSN(name), statements)
	_, err := s.pool.Exec(t.Context(), statements["once"]+"CREATE TABLE counts (service text, key text)")
	check(t, err)
	return s
}

// warned is a key in a connection's custom data.
const warned = "warned"

func connectSQLService(t *testing.T, dsn string, statements map[string]string) *sqlService {
	config, err := pgxpool.ParseConfig(dsn)
	check(t, err)
	config.MaxConns = 16
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			conn.CustomData()[warned] = true
		}
	}
	s := &sqlService{statements: statements}
	s.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	check(t, err)
	t.Cleanup(s.pool.Close)
	front := httptest.NewServer(s)
	t.Cleanup(front.Close)
	s.url = front.URL
	return s
}

func (s *sqlService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := &sqlCall{statements: s.statements, message: decode(r)}
	var reply any
	err := s.transact(func(tx pgx.Tx) error {
		c.tx = tx
		reply = c.answer(r.URL.Path)
		return c.err
	})
	if pgErr := new(pgconn.PgError); errors.As(err, &pgErr) && pgErr.Code == "55P03" {
		switch r.URL.Path {
		case "/prepare":
			reply, err = vote{"conflict"}, nil
		case "/commit":
			s.busyCommits.Add(1)
		}
	}
	if err != nil && err != errVotedNo {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	json.NewEncoder(w).Encode(reply)
}

// transact fails a transaction whose COMMIT brings a warning.
func (s *sqlService) transact(work func(pgx.Tx) error) error {
	ctx := context.Background()
	return s.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		data := conn.Conn().PgConn().CustomData()
		err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: s.statements["begin"], CommitQuery: s.statements["commit"]}, func(tx pgx.Tx) error {
			defer delete(data, warned)
			return work(tx)
		})
		if err == nil && data[warned] != nil {
			return errors.New("the standby may not have the change")
		}
		return err
	})
}

type vote struct{ Vote string }

var errVotedNo = errors.New("roll back, and answer")

// A sqlCall is one transaction. After an error its further statements do nothing.
type sqlCall struct {
	message
	statements map[string]string
	tx         pgx.Tx
	err        error
}

func (c *sqlCall) query(name string, each func(), into ...any) {
	if c.err != nil {
		return
	}
	rows, _ := c.tx.Query(context.Background(), c.statements[name], pgx.NamedArgs{ // the rows carry its error
		"tx": c.Tx, "service": c.Service, "series": c.Series, "epoch": c.Epoch, "key": c.Key, "state": c.State,
		"payload": c.Payload, "roster": c.Roster, "promised": c.Promised, "accepted": c.Accepted,
	})
	_, c.err = pgx.ForEachRow(rows, into, func() error { each(); return nil })
	if c.err == nil && name == "take a lock" && rows.CommandTag().RowsAffected() == 0 {
		c.err = errVotedNo
	}
}

func (c *sqlCall) do(name string, into ...any) { c.query(name, func() {}, into...) }

func (c *sqlCall) finish(state string) {
	c.State = state
	c.do("finish")
}

func (c *sqlCall) answer(endpoint string) any {
	switch endpoint {
	case "/held":
		held, p := []part{}, part{}
		c.query("list", func() { held = append(held, p) }, &p.Tx, &p.Service)
		c.do("write something", nil)
		return map[string]any{"held": held}
	case "/forget":
		for _, c.message = range c.Floors {
			c.do("raise a floor")
			c.do("prune")
		}
		return nil
	case "/count":
		var count int
		c.do("count", &count)
		return map[string]int{"count": count}
	}

	var change []byte
	if c.do("lock the record", &c.State, &change); c.State == "new" {
		var forgotten bool
		if c.do("read the floor", &forgotten); forgotten {
			c.State = "forgotten"
		}
	}
	switch endpoint + " " + c.State {
	case "/prepare new":
		return c.prepare()
	case "/prepare held", "/prepare committed":
		return vote{"prepared"}
	case "/prepare vetoed", "/prepare forgotten":
		return vote{c.State}
	case "/commit new", "/commit vetoed":
		c.State = "lost"
	case "/commit held":
		c.err = errors.Join(c.err, json.Unmarshal(change, &c.message))
		c.do("apply")
		c.finish("committed")
	case "/abort held", "/recover new":
		c.finish("vetoed")
	case "/recover held":
		c.do("raise", &c.Roster, &c.Promised, &c.Accepted)
	}
	return c.message
}

func (c *sqlCall) prepare() vote {
	if c.do("take a lock"); c.err != nil {
		return vote{"conflict"}
	}
	time.Sleep(c.Stall * time.Millisecond)
	switch c.Then {
	case "decline":
		c.err = errVotedNo
		return vote{"declined"}
	case "fail":
		c.err = errors.New("failed as asked")
	}
	c.do("hold")
	return vote{"prepared"}
}
