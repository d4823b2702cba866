package agent

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// alone runs statements on a new connection of the database itself, as [statements] does in a transaction.
func (h *hosted) alone(url string, all ...string) string {
	conn := must(pgx.Connect(h.Context(), url))
	defer conn.Close(h.Context())
	return transcribe(all, func(statement string) (string, string, error) {
		tag, _, err := reference.Text(h.Context(), conn, statement)
		return tag, string(conn.PgConn().TxStatus()), err
	})
}

// runFrom has a library with a pool of its own run statements in a transaction.
func (h *hosted) runFrom(url string, all ...string) (transcript string, _ *stream.Error) {
	pool := must(reference.NewPool(h.Context(), url))
	defer pool.Close()
	reply := reference.Open(h.Context(), h.config.Socket, pool, nil).Do(stream.Request{Op: "run", ReadYourWrites: true}, func(s *reference.Scope) error {
		defer h.handled.Add(1)
		return statements(&transcript, all...)(s)
	})
	h.handled.Load()
	return transcript, reply.Error
}

// alike wants statements to answer and to write in a transaction as they do alone, from a pool with the given options.
func (h *hosted) alike(options string, all ...string) {
	h.Helper()
	url := h.config.Postgres + "&options=" + strings.NewReplacer(" ", "%20", "=", "%3D").Replace(options)
	want, keys := h.alone(url, all...), h.value(`SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM keys`)
	h.want(keys)
	if got, err := h.runFrom(url, all...); got != want || err != nil {
		h.Errorf("%q gave\n%s and %v, and the server gives\n%s", all, got, err, want)
	}
	h.want(keys)
}

func (h *hosted) run(name string, f func(*hosted)) {
	h.Run(name, func(t *testing.T) {
		own := *h
		own.T = t
		f(&own)
	})
}

func TestALentConnection(t *testing.T) {
	fewAtOnce(t)
	all := newHosted(t)
	all.start()

	all.run("answers as the server itself does", func(h *hosted) {
		for _, script := range [][]string{
			{insert("a"), insert("a"), "", "-- nothing", insert("b") + "; " + insert("a"), "COMMIT", "ROLLBACK"},
			{"BEGIN", insert("a"), "BEGIN", "COMMIT", "begin work;", insert("b"), "/* undo */ ABORT", "START TRANSACTION READ WRITE", "END"},
			{"BEGIN", insert("a"), insert("a"), insert("b"), "COMMIT", insert("c")},
			{"BEGIN", insert("a"), "SAVEPOINT s", insert("a"), "SELECT 1", "ROLLBACK TO s", insert("b"), "RELEASE s", "COMMIT"},
			{"BEGIN ISOLATION LEVEL READ COMMITTED", "SET LOCAL search_path = nowhere", insert("a"), "ROLLBACK", insert("b")},
			{"BEGIN", insert("a"), "-- nothing to commit", "ROLLBACK", "-- begin", insert("b"), "ROLLBACK"},
			{"-- ends at a return\r" + insert("a"), "-- no /* block\n" + insert("b") + " -- */"},
			{"SAVEPOINT s", "DECLARE c CURSOR FOR SELECT 1", "LOCK keys", insert("a")},
			{"BEGIN READ ONLY", insert("a"), "COMMIT", insert("b")},
			{"BEGIN", "SELECT 1 / 0", "SELEKT", "SELECT 1", "ROLLBACK"},
			{"PREPARE p AS " + insert("a"), "EXECUTE p", "DEALLOCATE p"},
		} {
			h.alike("", script...)
		}
	})

	all.run("has its pool's settings, and a reset gives them back, however it is reached", func(h *hosted) {
		must(h.db.Exec(`CREATE FUNCTION reset() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.zone TO DEFAULT; END';
			CREATE FUNCTION built(verb text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE verb || 'T LOCAL DateStyle TO DEF' || 'AULT'; END$$;
			CREATE FUNCTION audit(target text) RETURNS void LANGUAGE plpgsql AS
				$$BEGIN EXECUTE format('INSERT INTO %I (k) VALUES (''by '' || current_setting(''app.zone'', true))', target); END$$`))
		const note = `INSERT INTO keys VALUES (concat_ws(' ', current_setting('app.zone'::name), current_setting('DateStyle'), current_setting('application_name')))`
		for _, reset := range []string{"SELECT 1", "SET LOCAL app.zone TO DEFAULT", "SELECT set_config('app.zone', nullif('', ''), true)", "SELECT reset()", "SELECT built('SE')", "SELECT audit('keys')"} {
			script := []string{"BEGIN", "SET LOCAL app.zone = 'west'", "SET LOCAL DateStyle = SQL", reset, note, "COMMIT", note + " ON CONFLICT DO NOTHING"}
			if strings.Contains(reset, "built") || strings.Contains(reset, "audit") { // no database transaction may follow a local setting and built SQL
				if got, err := h.runFrom(h.config.Postgres, script...); err == nil || !strings.Contains(got, "built as it runs") && !strings.Contains(err.Message, "built as it runs") {
					h.Errorf("after %s, a further transaction gave %s and %v", reset, got, err)
				}
				h.want("")
				script = script[:len(script)-1]
			}
			h.alike("-c app.zone=east -c DateStyle=German -c application_name=desk", script...)
		}
	})

	all.run("has no setting that only another pool has", func(h *hosted) {
		const note = `INSERT INTO keys VALUES (coalesce(current_setting('app.region', true), 'system'))`
		h.alike("-c app.region=north", note)
		h.alike("", note)
	})

	all.run("does not wait for a table that it does not use", func(h *hosted) {
		must(h.db.Exec(`CREATE TABLE guarded (zone text); CREATE POLICY own ON guarded USING (zone = current_setting('app.zone'::name))`))
		migration := must(h.db.Begin())
		defer migration.Rollback()
		must(migration.Exec(`LOCK guarded`))
		h.alike("-c app.zone=east", `INSERT INTO keys VALUES (current_setting('app.zone'))`)
	})

	all.run("lets no statement end the work early, or hide a transaction", func(h *hosted) {
		for _, statement := range []string{
			"SELECT 1; COMMIT", "SELECT 1; ROLLBACK; " + insert("x"), "ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "PREPARE TRANSACTION 'mine'",
			"BEGIN; " + insert("x"), "SELECT 1; BEGIN; " + insert("x"), "SET search_path = other", "SELECT pg_terminate_backend(pg_backend_pid())",
			"BEGIN ISOLATION LEVEL SERIALIZABLE", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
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

	all.run("does not let a handler or a function lose the changes of an open transaction in silence", func(h *hosted) {
		if err := h.exec(statements(new(string), "BEGIN", insert("a"))); err == nil || !strings.Contains(err.Error(), "transaction open") {
			h.Errorf("Exec = %v", err)
		}
		if _, err := h.runFrom(h.config.Postgres, insert("a"), "BEGIN", insert("b")); err == nil || !strings.Contains(err.Message, "transaction open") {
			h.Errorf("run gave %+v", err)
		}
		h.want("")
	})

	all.run("does not give one connection the id that another inserted", func(h *hosted) {
		must(h.db.Exec(`CREATE SEQUENCE ids`))
		h.check(h.exec(func(s *reference.Scope) error {
			one, other := s.Conn(), s.Conn()
			_, _, err := one.Query("SELECT nextval('ids')")
			if _, id, err := other.Query("SELECT lastval()"); err == nil {
				h.Errorf("a connection that had inserted nothing was given %v", id)
			}
			return err
		}))
	})

	all.run("runs nothing for a scope that has ended", func(h *hosted) {
		var kept *reference.Conn
		h.check(h.exec(func(s *reference.Scope) error { kept = s.Conn(); return nil }))
		if _, _, err := kept.Query(insert("a")); err == nil || !strings.Contains(err.Error(), "has ended") {
			h.Errorf("a late statement gave %v", err)
		}
		h.want("")
		if mode := must(os.Stat(h.config.Socket)).Mode(); mode&0o007 != 0 {
			h.Errorf("the socket has the mode %v", mode)
		}
	})
}

func TestOnlyAPoolForTheAgentsOwnServerCanJoin(t *testing.T) {
	fewAtOnce(t)
	pair := must(localdb.NewPair(localdb.Postgres))
	h := hostedOn(t, pair.Primary, pair)
	h.start()
	wantRefusal := func(what string) {
		if _, err := h.runFrom(pair.Standby.DSN(""), insert("a")); err == nil || !strings.Contains(err.Message, "another server or database") {
			t.Errorf("a pool for %s gave %+v", what, err)
		}
	}
	h.alike("", insert("control"))
	wantRefusal("a standby")
	standby := must(pair.Standby.Open(""))
	defer standby.Close()
	must(standby.Exec(`ALTER SYSTEM SET synchronous_standby_names = ''`))
	must(standby.Exec(`SELECT pg_reload_conf(), pg_promote()`))
	wantRefusal("a copy, with the same tables and identity")
	if rows := h.value(`SELECT count(*) FROM keys`); rows != "0" {
		t.Errorf("the agent's server has %s rows", rows)
	}
}
