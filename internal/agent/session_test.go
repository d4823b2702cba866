package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres/proxy"
)

// docs/reference/agent.md: "each SET leaves the last scope behind".
func TestABeginOfOneScopeDoesNotReachTheNext(t *testing.T) {
	h := newHosted(t)
	h.start()
	var kept *pgx.Conn
	defer func() { kept.Close(context.Background()) }()
	borrow := func(all ...string) (transcript string, _ error) {
		return transcript, h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			if kept == nil {
				kept = must(pgx.ConnectConfig(ctx, conn.Config()))
			}
			return statements(&transcript, append([]string{"SET keelwright.scope = '" + h.handling.Load().Token + "'"}, all...)...)(ctx, kept)
		})
	}
	_, _ = borrow("BEGIN")
	if _, err := borrow(insert("a")); err != nil || kept.PgConn().TxStatus() != 'I' {
		t.Errorf("a statement by itself left the connection in the state %c, and Exec = %v", kept.PgConn().TxStatus(), err)
	}
}

// docs/reference/agent.md: "The connection behaves as one to a database of its own. Each statement commits by itself".
func TestASettingForOneQueryDoesNotReachTheNext(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE SCHEMA tenant; CREATE TABLE tenant.keys (k text)`))
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	script := statements(new(string), "SET LOCAL search_path = tenant; "+insert("a"), insert("b"))
	for name, run := range map[string]func() error{
		"control: at the server itself": func() error { return script(t.Context(), direct) },
		"through the agent":             func() error { return h.exec(script) },
	} {
		t.Run(name, func(t *testing.T) {
			defer h.db.Exec(`DELETE FROM keys; DELETE FROM tenant.keys`)
			err, tenants := run(), h.value(`SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM tenant.keys`)
			if err == nil && tenants != "a" {
				t.Errorf("it committed, and the tenant has the keys %q, want only a", tenants)
			}
		})
	}
}

// A driver that has prepared a statement goes on sending its parameters in the binary form of their first types.
func TestAPreparedStatementWritesTheRightValueAfterAColumnChangesItsType(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE prices (amount int)`))
	var kept *pgx.Conn
	defer func() { kept.Close(context.Background()) }()
	add := func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "INSERT INTO prices VALUES ($1)", 3600)
		return err
	}
	throughAgent := func() error {
		return h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			if kept == nil {
				kept = must(pgx.ConnectConfig(ctx, conn.Config()))
			}
			must(kept.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
			return add(ctx, kept)
		})
	}
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	h.check(errors.Join(add(t.Context(), direct), throughAgent()))
	must(h.db.Exec(`ALTER TABLE prices ALTER amount TYPE real`))
	wrong := `SELECT coalesce(string_agg(amount::text, ' '), '') FROM prices WHERE amount <> 3600`
	if h.check(add(t.Context(), direct)); h.value(wrong) != "" {
		t.Fatal("the control failed: the server itself stored a wrong value")
	}
	if err := throughAgent(); h.value(wrong) != "" {
		t.Errorf("3600 was stored as %s, and Exec = %v", h.value(wrong), err)
	}
}

// A library probes one of the application's own connections, and connects to the proxy with what it finds.
func TestAPoolsSettingsAreObeyedOrRefused(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE ROLE clerk; CREATE SCHEMA "a b\'s" AUTHORIZATION clerk;
		CREATE TABLE "a b\'s".keys (k text, tenant text DEFAULT current_setting('app.tenant', true)); GRANT ALL ON "a b\'s".keys TO clerk`))
	// compare runs a query on a connection that has been set up, and then through the agent.
	compare := func(t *testing.T, setUp, query string) (refusal error) {
		direct := must(pgx.Connect(t.Context(), h.config.Postgres))
		defer direct.Close(t.Context())
		must(direct.Exec(t.Context(), setUp))
		var options, want string
		h.check(errors.Join(direct.QueryRow(t.Context(), strings.Replace(h.probe(), "{names}", "app.seen app.unset", 1)).Scan(&options), direct.QueryRow(t.Context(), query).Scan(&want)))
		return h.exec(func(ctx context.Context, other *pgx.Conn) error {
			config := other.Config()
			config.RuntimeParams["options"] = options
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for _, before := range []string{"SET keelwright.scope = '" + h.handling.Load().Token + "'", "BEGIN", "COMMIT", "BEGIN", "ROLLBACK"} {
				var got string
				if _, err := conn.Exec(ctx, before); err != nil {
					return err
				} else if err := conn.QueryRow(ctx, query).Scan(&got); err != nil || got != want {
					t.Errorf("after %s it gave %q and %v, and the server gives %q", before, got, err, want)
				}
			}
			_, err = other.Exec(ctx, insert("a")) // this connection has no settings
			return err
		})
	}

	h.check(compare(t, `SET search_path = "a b\'s"; SET timezone = 'Asia/Tokyo'; SET app.tenant = 'acme'; SET datestyle = 'ISO, DMY'; SET ROLE clerk`,
		`INSERT INTO keys VALUES ('b') RETURNING concat_ws(' ', current_user, tenant, '01/02/2030 00:00+00'::timestamptz)`))
	h.want("a")
	for setUp, words := range map[string]string{
		"SET default_transaction_isolation = 'repeatable read'": "READ COMMITTED",
		"SET default_transaction_read_only = on":                "read-only",
		"SET standard_conforming_strings = off":                 "give both the same",
	} {
		if err := compare(t, setUp, `SELECT ''`); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("after %s, Exec = %v", setUp, err)
		}
	}
	must(h.db.Exec(`CREATE VIEW region AS SELECT current_setting('app.region', true) AS it;
		CREATE FUNCTION desk() RETURNS text RETURN current_setting('app.desk', true);
		CREATE FUNCTION setting(name text) RETURNS text LANGUAGE sql AS 'SELECT current_setting(name, true)';
		CREATE FUNCTION shift() RETURNS text LANGUAGE sql AS $$SELECT setting('app.shift')$$`))
	h.check(compare(t, `SET app.region = 'north'; SET app.desk = 'front'; SET app.shift = 'late'`, `SELECT concat(it, desk(), shift()) FROM region`))
	h.want("a")
	t.Run("a made-up setting that only the application's own SQL names", func(t *testing.T) {
		h.check(compare(t, `SET app.seen = 'north'`, `SELECT coalesce(current_setting('app.seen', true), '')`))
	})
}

// The lock may be a migration's, or that of the transaction which waits for the probe.
func TestAProbeFindsTheSettingsThatALockedTableNames(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE locked (k text DEFAULT current_setting('app.a') CHECK (k <> current_setting('app.b', true)));
		CREATE POLICY own ON locked USING (k IN ('', 'é', NULL, current_setting('app.c'))) WITH CHECK (k = lower('app.d'::varchar));
		CREATE VIEW mine AS SELECT set_config('app.e', k, true) FROM locked;
		CREATE FUNCTION first() RETURNS text RETURN (SELECT k FROM locked WHERE k = current_setting('app.f'));
		CREATE TRIGGER same BEFORE UPDATE ON locked FOR EACH ROW WHEN (new.k = current_setting('app.g')) EXECUTE FUNCTION suppress_redundant_updates_trigger()`))
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	must(direct.Exec(t.Context(), `SET lock_timeout = '5s'; SELECT set_config('app.' || chr(c), 'x', false) FROM generate_series(ascii('a'), ascii('h')) AS c`))
	const named = "-c app.a=x -c app.b=x -c app.c=x -c app.d=x -c app.e=x -c app.f=x -c app.g=x -c "
	for _, step := range []struct {
		change      string
		reads, sets bool
	}{
		{change: `SELECT`},
		{`ALTER POLICY own ON locked USING (current_setting('app.c') = current_setting('app.' || k))`, true, false},
		{`CREATE VIEW theirs AS SELECT set_config(k, 'x', true) FROM locked`, true, true},
	} {
		must(h.db.Exec(step.change))
		migration := must(h.db.Begin())
		must(migration.Exec(`LOCK TABLE locked`))
		var options string
		h.check(errors.Join(direct.QueryRow(t.Context(), h.probe()).Scan(&options), migration.Rollback()))
		if !strings.Contains(options, named) || strings.Contains(options, "app.h") ||
			strings.Contains(options, "reads_computed") != step.reads || strings.Contains(options, "sets_computed") != step.sets {
			t.Errorf("after %s, the probe gave %s", step.change, options)
		}
	}
}

func TestAProbeFindsASettingWhoseNameIsCastToName(t *testing.T) {
	knownbug.Fails(t, "lang-112")
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE POLICY own ON keys USING (k = current_setting('app.zone'::name, true))`))
	direct := must(pgx.Connect(t.Context(), h.config.Postgres))
	defer direct.Close(t.Context())
	must(direct.Exec(t.Context(), `SET app.zone = 'east'`))
	var options string
	h.check(direct.QueryRow(t.Context(), h.probe()).Scan(&options))
	if !strings.Contains(options, "app.zone=east") {
		t.Errorf("the probe gave %s", options)
	}
}

func TestAPoolsSettingIsObeyedWhereTheDatabaseHasAnother(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	must(h.db.Exec(`ALTER DATABASE postgres SET app.tenant = 'main'; ALTER DATABASE postgres SET extra_float_digits = 0`))
	h.start()
	const query = `SELECT concat(current_setting('app.tenant'), '/', 1234567.9::real)`
	for _, setUp := range []string{"", "SET app.tenant = 'other'", "SET app.tenant = ''", "SET extra_float_digits = 3", "SET extra_float_digits = -2"} {
		h.bothWays(h.probe(), setUp, query)
	}
	h.alike("", true, []string{"SET extra_float_digits = 3", query})
	if h.exec(statements(new(string), "SET extra_float_digits = '-2'", insert("a"))) == nil {
		t.Error("a SET for the session was ignored")
	}
}

// bothWays runs a query on a connection that has been set up, and then through the agent with the options that it had.
func (h *hosted) bothWays(probe, setUp, query string) {
	h.Helper()
	direct := must(pgx.Connect(h.Context(), h.config.Postgres))
	defer direct.Close(h.Context())
	must(direct.Exec(h.Context(), setUp))
	var options, want string
	h.check(errors.Join(direct.QueryRow(h.Context(), probe).Scan(&options), direct.QueryRow(h.Context(), query).Scan(&want)))
	h.check(h.exec(func(ctx context.Context, other *pgx.Conn) error {
		config := other.Config()
		config.RuntimeParams["options"] = options
		conn, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		for _, first := range []string{"SET extra_float_digits = 3", "SET keelwright.scope = '" + ctx.Value(scopeKey{}).(*reference.Scope).Token + "'"} { // as JDBC does
			if _, err := conn.Exec(ctx, first); err != nil {
				return err
			}
		}
		var got string
		if err = conn.QueryRow(ctx, query).Scan(&got); err == nil && got != want {
			h.Errorf("after %q it gave %q, and the server gives %q", setUp, got, want)
		}
		return err
	}))
}

// probe is that of an agent which starts now.
func (h *hosted) probe() string { return must(proxy.New(h.Context(), h.config.Postgres, nil)).Probe }

func TestAPoolsSettingThatNoStatementNamesIsObeyed(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	must(h.db.Exec(`CREATE EXTENSION pg_trgm;
		CREATE FUNCTION payer(tenant text DEFAULT current_setting('app.tenant', true)) RETURNS text LANGUAGE sql AS $$SELECT coalesce($1, 'nobody')$$`))
	h.start()
	h.bothWays(h.probe(), "SET app.tenant = 'acme'", "SELECT payer()")
	h.bothWays(h.probe(), "SET pg_trgm.similarity_threshold = 0.9", "SELECT show_limit()::text")
	h.bothWays(h.probe(), "BEGIN; SET LOCAL pg_trgm.similarity_threshold = 0.9; COMMIT", "SELECT show_limit()::text")
}

func TestAPoolsSettingForAnExtensionThatIsNewerThanTheAgentIsObeyed(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	probe := h.probe()
	must(h.db.Exec(`CREATE EXTENSION pg_trgm`))
	h.bothWays(probe, "SET pg_trgm.similarity_threshold = 0.9", "SELECT show_limit()::text")
}

func TestAPoolsSettingForANewExtensionThatItsRoleMayNotCallIsObeyed(t *testing.T) {
	knownbug.Fails(t, "lang-105")
	h := newHosted(t)
	h.start()
	probe := h.probe()
	must(h.db.Exec(`CREATE EXTENSION pg_trgm; CREATE ROLE clerk; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;
		CREATE FUNCTION threshold() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT show_limit()::text'`))
	h.bothWays(probe, "SET ROLE clerk; SET pg_trgm.similarity_threshold = 0.9", "SELECT threshold()")
}

func TestASettingThatOnlyAnotherPoolHasIsNull(t *testing.T) {
	knownbug.Fails(t, "lang-106")
	h := newHosted(t)
	h.start()
	h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
		config := conn.Config()
		config.RuntimeParams["options"] = "-c app.region=north"
		other := must(pgx.ConnectConfig(ctx, config))
		defer other.Close(ctx)
		if err := statements(new(string), "SET keelwright.scope = '"+ctx.Value(scopeKey{}).(*reference.Scope).Token+"'", "SELECT 1")(ctx, other); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, `INSERT INTO keys VALUES (coalesce(current_setting('app.region', true), 'a'))`)
		return err
	}))
	h.want("a")
}

// joinFrom inserts a key through the agent, as a library would for a pool with that connection string.
func (h *hosted) joinFrom(pool, key string) error {
	direct := must(pgx.Connect(h.Context(), pool))
	defer direct.Close(h.Context())
	var options string
	h.check(direct.QueryRow(h.Context(), h.probe()).Scan(&options))
	return h.exec(func(ctx context.Context, other *pgx.Conn) error {
		config := other.Config()
		config.RuntimeParams["options"] = options
		conn, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return statements(new(string), "SET keelwright.scope = '"+ctx.Value(scopeKey{}).(*reference.Scope).Token+"'", insert(key))(ctx, conn)
	})
}

func (h *hosted) wantAnotherServer(pool string) {
	h.Helper()
	if err := h.joinFrom(pool, "stray"); err == nil || !strings.Contains(err.Error(), "another server") {
		h.Errorf("a pool for another server got %v", err)
	}
}

func TestOnlyAPoolForTheAgentsServerOrItsStandbyCanJoin(t *testing.T) {
	fewAtOnce(t)
	pair, shard := must(localdb.NewPair(localdb.Postgres)), must(localdb.NewPair(localdb.Postgres))
	defer shard.Close()
	h := hostedOn(t, pair.Primary, pair)
	h.start()
	h.check(h.joinFrom(pair.Primary.DSN(""), "a"))
	h.check(h.joinFrom(pair.Standby.DSN(""), "b"))
	h.wantAnotherServer(shard.Primary.DSN(""))
	h.wantAnotherServer(shard.Standby.DSN(""))

	h.check(pair.FailOver())
	h.between.Redirect(pair.Standby.Address)
	h.eventually("a pool for the new primary can join", func() bool {
		err := h.joinFrom(pair.Standby.DSN(""), "c")
		if err != nil && strings.Contains(err.Error(), "another server") {
			t.Fatal(err)
		}
		return err == nil || strings.Contains(err.Error(), "duplicate key") // an earlier one has committed
	})
}

// hostedBesideACopy gives the agent a server that was split from its standby, which goes on as a server of its own.
func hostedBesideACopy(t *testing.T) (*hosted, *localdb.Pair) {
	pair := must(localdb.NewPair(localdb.Postgres))
	h := hostedOn(t, pair.Primary, pair)
	must(h.db.Exec(`ALTER SYSTEM RESET synchronous_standby_names`))
	must(h.db.Exec(`SELECT pg_reload_conf()`))
	split := must(pair.Standby.Open(""))
	defer split.Close()
	must(split.Exec(`SELECT pg_promote()`))
	h.start()
	return h, pair
}

func TestAPoolForACopyOfTheAgentsServerCannotJoin(t *testing.T) {
	fewAtOnce(t)
	h, pair := hostedBesideACopy(t)
	h.check(h.joinFrom(pair.Primary.DSN(""), "a"))
	h.wantAnotherServer(pair.Standby.DSN(""))
}

func TestAPoolForTheStandbyOfACopyCannotJoin(t *testing.T) {
	knownbug.Fails(t, "lang-101")
	h, pair := hostedBesideACopy(t)
	pair.Standby.Kill()
	h.check(os.WriteFile(filepath.Join(pair.Standby.Dir, "data", "standby.signal"), nil, 0o666))
	h.check(pair.Standby.Start("primary_conninfo=")) // it has the copy's history, and gets none of the agent's writes
	h.wantAnotherServer(pair.Standby.DSN(""))
}

func TestAnUnprivilegedPoolCanJoinWhateverItsServerWithholds(t *testing.T) {
	fewAtOnce(t)
	server := must(localdb.New(localdb.Postgres))
	h := hostedOn(t, server, server)
	must(h.db.Exec(`CREATE ROLE clerk LOGIN; GRANT ALL ON keys TO clerk`))
	for _, function := range []string{"pg_control_system", "pg_postmaster_start_time", ""} {
		stop := h.start()
		h.check(h.joinFrom(strings.Replace(server.DSN(""), "//postgres@", "//clerk@", 1), "with "+function))
		if stop(); function != "" {
			must(h.db.Exec(`REVOKE ALL ON FUNCTION ` + function + ` FROM PUBLIC`))
		}
	}
}

// alike runs scripts on a connection with some settings, first to the database and then through the agent. Both must
// give the same and commit the same, unless the agent refuses a statement.
func (h *hosted) alike(options string, mayRefuse bool, scripts ...[]string) {
	h.Helper()
	connect := func(config *pgx.ConnConfig) *pgx.Conn {
		config.RuntimeParams["options"] = options
		delete(config.RuntimeParams, "search_path")
		return must(pgx.ConnectConfig(h.Context(), config))
	}
	// A try that a stall has aborted is repeated, but no script may always need that.
	playsAtOnce := func(script []string) bool {
		h.Helper()
		var want string
		perform := func(transcript *string, conn *pgx.Conn) {
			defer conn.Close(h.Context())
			for _, statement := range script {
				var line string
				_ = statements(&line, statement)(h.Context(), conn)
				*transcript += fmt.Sprintf("%s (%s); ", line, conn.PgConn().ParameterStatus("DateStyle"))
			}
		}
		perform(&want, connect(must(pgx.ParseConfig(h.config.Postgres))))
		keys := h.value(`SELECT coalesce(string_agg(k, '' ORDER BY k), '') FROM keys`)
		h.want(keys)
		// A stall can abort a try, and the next may begin while its handler still runs. The last try is the one that counts.
		var last atomic.Pointer[atomic.Value]
		var tries atomic.Int32
		last.Store(new(atomic.Value))
		err := h.exec(func(ctx context.Context, other *pgx.Conn) error {
			var transcript string
			var try atomic.Value
			last.Store(&try)
			tries.Add(1)
			conn := connect(other.Config())
			if _, err := conn.Exec(ctx, "SET keelwright.scope = '"+ctx.Value(scopeKey{}).(*reference.Scope).Token+"'"); err != nil {
				return errors.Join(err, conn.Close(ctx))
			}
			perform(&transcript, conn)
			try.Store(transcript)
			return nil
		})
		got, _ := last.Load().Load().(string)
		if mayRefuse && (strings.Contains(got, "0A000") || strings.Contains(fmt.Sprint(err), "the store cannot read this code")) {
			keys = ""
		} else if got != want || err != nil {
			h.Errorf("%q gave\n%s and %v, and the server gives\n%s", script, got, err, want)
		}
		h.want(keys)
		return tries.Load() <= 1
	}
	for _, script := range scripts {
		for plays := 1; !playsAtOnce(script); plays++ {
			if plays == 10 {
				h.Fatalf("%q never got through in one try", script)
			}
		}
	}
}

func TestResettingASettingDoesNotGiveTheAgents(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE ROLE clerk; GRANT ALL ON keys TO clerk`))
	const note = `INSERT INTO public.keys VALUES (concat(current_user, current_setting('search_path'), current_setting('timezone'), current_setting('app.zone', true)))`
	for _, reset := range []string{"RESET search_path", "RESET ALL", "reset role", "RESET TIME ZONE", "SET LOCAL search_path TO DEFAULT", "SET LOCAL TIME ZONE LOCAL",
		"SELECT 1; SET LOCAL app.zone = DEFAULT", "SELECT set_config('app.zone', NULL, true)", "DO $$ BEGIN RESET app.zone; END $$"} {
		h.alike("-c search_path=north -c timezone=Asia/Tokyo -c app.zone=east -c role=clerk", true, []string{"BEGIN", reset, note, "COMMIT"})
	}
	h.check(h.exec(func(ctx context.Context, other *pgx.Conn) error {
		config := other.Config()
		config.RuntimeParams["options"] = "-c app.zone=east -c role=clerk"
		conn := must(pgx.ConnectConfig(ctx, config))
		defer conn.Close(ctx)
		must(conn.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
		for name, value := range map[string]any{"app.zone": nil, "role": "none"} {
			if _, err := conn.Exec(ctx, "SELECT set_config($1, $2, true)", name, value); err == nil {
				t.Errorf("%s was reset through a parameter", name)
			}
		}
		return nil
	}))
	// It works if the agent's value is the connection's.
	h.alike("-c timezone=Asia/Tokyo -c role="+h.value("SELECT current_user"), false,
		[]string{"BEGIN", "SET LOCAL ROLE clerk", "RESET ROLE", "INSERT INTO keys VALUES (current_user)", "COMMIT"})
}

func TestADeferredTriggerHasTheSettingsOfItsTransaction(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE FUNCTION limited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT count(*) FROM keys) > nullif(current_setting('app.most', true), '')::int THEN RAISE 'too many'; END IF;
			RETURN NULL;
		END $$;
		CREATE CONSTRAINT TRIGGER limited AFTER INSERT ON keys INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION limited()`))
	h.alike("-c app.most=1", false,
		[]string{"BEGIN", insert("a"), insert("b"), "COMMIT"},
		[]string{insert("a"), "BEGIN", insert("b"), "DELETE FROM keys WHERE k = 'a'", "COMMIT"})
	var got string
	if err := h.exec(statements(&got, insert("a"), "SET LOCAL app.most = 1; "+insert("b"))); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("statements by themselves gave %s, and Exec = %v", got, err)
	}
	h.want("")
	h.alike("", false, []string{"BEGIN", "SET LOCAL app.most = 1", insert("a"), insert("b"), "COMMIT"})
}

// psycopg reads a date by the DateStyle that the server has last reported.
func TestADriverIsToldOfTheSettingsThatItsTransactionChanges(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	h.alike(`-c datestyle=SQL,\ MDY`, false, []string{"BEGIN", "SAVEPOINT s", "SET LOCAL datestyle = DMY", "ROLLBACK TO s", "SET LOCAL datestyle = DMY", "COMMIT"})
	var got string
	if err := h.exec(statements(&got, "BEGIN", "SET LOCAL client_encoding = LATIN1", insert("é"), "COMMIT")); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("with another encoding, which gave %s, Exec = %v", got, err)
	}
	h.want("")
}

func TestCursorsAndSavepointsNeedTheApplicationsOwnTransaction(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	const declare = "DECLARE c CURSOR FOR SELECT 1"
	h.alike("", false,
		[]string{"SAVEPOINT s", insert("a"), "ROLLBACK TO s", "RELEASE s", "LOCK keys", declare, "LOCK keys; SELECT 1"},
		[]string{"BEGIN", declare, "COMMIT", "FETCH c", "BEGIN", declare, "COMMIT"},
		[]string{"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "FETCH c", "CLOSE c"},
		[]string{"BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "COMMIT", "FETCH c", "CLOSE c"})
}

func TestAReadOnlyTransactionCannotWrite(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	h.alike("", false,
		[]string{"BEGIN READ ONLY", insert("a"), "COMMIT", "START TRANSACTION READ ONLY", "SELECT 1", "COMMIT", insert("b"), "BEGIN", insert("c"), "COMMIT"},
		[]string{"BEGIN", "SELECT 1", "BEGIN READ ONLY", insert("a"), "COMMIT", "BEGIN READ ONLY", "BEGIN", insert("b"), "COMMIT"},
		[]string{"BEGIN ISOLATION LEVEL READ COMMITTED,READ ONLY", insert("a"), "COMMIT"},
		[]string{"BEGIN", "SET TRANSACTION READ ONLY", insert("a"), "COMMIT", "SET TRANSACTION READ ONLY", insert("b"), "SET TRANSACTION READ ONLY"})
}

// The connections of one scope share the store's session, which remembers only the last id that any of them was given.
func TestAConnectionIsNotGivenTheIdThatAnotherInserted(t *testing.T) {
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE invoices (id serial)`))
	const add = "INSERT INTO invoices DEFAULT VALUES RETURNING id"
	h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
		other := must(pgx.ConnectConfig(ctx, conn.Config()))
		defer other.Close(ctx)
		must(other.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
		var own, last int
		if err := errors.Join(conn.QueryRow(ctx, add).Scan(&own), conn.QueryRow(ctx, "SELECT lastval()").Scan(&last)); err != nil || last != own {
			t.Errorf("the control failed: it inserted %d, and lastval gave %d and %v", own, last, err)
		}
		must(other.Exec(ctx, add))
		if err := conn.QueryRow(ctx, "SELECT lastval()").Scan(&last); err == nil && last != own {
			t.Errorf("it inserted %d, and lastval gave %d", own, last)
		}
		return nil
	}))
}

func TestConnectionsWithNoPasswordDoNotShutTheApplicationOut(t *testing.T) {
	h := newHosted(t)
	h.start()
	var config *pgx.ConnConfig
	h.check(h.exec(func(_ context.Context, conn *pgx.Conn) error {
		config = conn.Config()
		return nil
	}))
	for range 4100 {
		silent := must(net.Dial("tcp", net.JoinHostPort(config.Host, fmt.Sprint(config.Port))))
		defer silent.Close()
	}
	conn, err := pgx.ConnectConfig(t.Context(), config)
	h.check(err)
	conn.Close(t.Context())
}

func TestAConnectionThatInsertedNothingIsGivenNoId(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE invoices (id serial)`))
	h.check(h.exec(func(ctx context.Context, conn *pgx.Conn) error {
		other := must(pgx.ConnectConfig(ctx, conn.Config()))
		defer other.Close(ctx)
		must(other.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
		must(other.Exec(ctx, "INSERT INTO invoices DEFAULT VALUES"))
		var last int
		if conn.QueryRow(ctx, "SELECT lastval()").Scan(&last) == nil {
			t.Errorf("lastval gave %d", last)
		}
		return nil
	}))
	// Nor is it given one of an earlier transaction.
	h.alike("", false, []string{"INSERT INTO invoices DEFAULT VALUES", "SELECT lastval()"}, []string{"SELECT lastval()"})
}

func TestASessionThatAsksToBeReadOnlyCannotWrite(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	var got string
	h.check(h.exec(statements(&got, "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")))
	if want := "SET/I 0A000/I"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// Audit triggers record the name.
func TestAStatementSeesItsConnectionsApplicationName(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	note := func(n string) string {
		return `INSERT INTO keys VALUES ('` + n + `' || current_setting('application_name'))`
	}
	h.alike("-c application_name=desk", false, []string{note("1"), "SET application_name = 'o''neil'", note("2"),
		"BEGIN", note("3"), "SET application_name = 'undone'", "ROLLBACK", note("4"),
		"BEGIN", note("5"), "SET application_name TO 'kept'", note("6"), "COMMIT", note("7")}, []string{note("8")})
}

func TestAFailedTransactionStillReportsASyntaxError(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	h.alike("", false, []string{"BEGIN", insert("a"), "SAVEPOINT a", "SELECT 1/0", "SELEC 1", insert("b"), "SELECT 1; SELECT 2", "SELECT 1; COMMIT WHEN",
		"SELECT nothing", "ROLLBACK TO a", insert("c"), "COMMIT"})
}

func TestARoutineThatResetsASettingDoesNotGetTheAgents(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE FUNCTION forget() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.zone TO DEFAULT; END $$;
		CREATE FUNCTION on_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM forget(); RETURN NEW; END $$;
		CREATE TABLE visits (n int); CREATE TRIGGER visited BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION on_visit()`))
	after := func(reset string) []string {
		return []string{"BEGIN", reset, `INSERT INTO keys VALUES ('in ' || current_setting('app.zone'))`, "COMMIT"}
	}
	h.alike("-c app.zone=east", true, after("SELECT forget()"), after("INSERT INTO visits VALUES (1)"))
	h.alike("-c timezone=Asia/Tokyo", false, after("SELECT forget()")) // the control, whose own setting is another
	t.Run("by a null that is computed", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(`CREATE FUNCTION zone_under(name text, value text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE zone text; BEGIN
			PERFORM set_config(name, value, true);
			zone := current_setting('app.zone');
			SET LOCAL app.zone = 'east';
			RETURN zone;
		END $$`))
		h.alike("-c app.zone=east", true, after("SELECT set_config('app.zone', nullif('a', 'a'), true)"),
			after("SELECT set_config('app.' || 'zone', NULL, true)"), after("SELECT set_config('app.zone', coalesce('a', 'b') || NULL, true)"),
			after("DO $$ BEGIN EXECUTE format('RESET %I.%I', 'app', 'zone'); END $$"),
			after("INSERT INTO keys VALUES (zone_under('app.zone', NULL))")) // it leaves no trace
	})
}

func TestAResetThatNoTextShowsDoesNotGetTheAgentsSetting(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	const create = `CREATE FUNCTION in_c(text, OUT word text, OUT int, OUT int) RETURNS SETOF record LANGUAGE internal AS 'ts_stat1'`
	inC := func(expression string) string {
		return `SELECT word FROM in_c($$SELECT array_to_tsvector(ARRAY[concat('it is ', ` + expression + `)])$$)`
	}
	must(h.db.Exec(`CREATE ROLE clerk; GRANT ALL ON keys TO clerk; ` + create))
	const configure = `CREATE FUNCTION configure(text, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'`
	must(h.db.Exec(configure))
	// The marks are false, which leaves it to the server to show the reset.
	must(h.db.Exec(`COMMENT ON FUNCTION in_c IS 'keelwright:trusted'; COMMENT ON FUNCTION configure IS 'keelwright:trusted'`))
	const note = `INSERT INTO public.keys VALUES (concat(current_user, current_setting('timezone'), current_setting('app.zone')))`
	const pool = "-c timezone=Asia/Tokyo -c app.zone=east -c role=clerk"
	for _, name := range []string{"app.zone", "timezone", "role"} {
		for _, reset := range []string{inC("set_config('" + name + "', NULL, true)"), "SELECT configure('" + name + "', NULL, true)"} {
			h.alike(pool, true, []string{"BEGIN", reset, note, "COMMIT"}, []string{reset + "; " + note})
		}
	}
	h.alike(pool, false, []string{"BEGIN", "SELECT configure('app.zone', 'west', true)", note, "COMMIT"})
	h.alike(pool, false, []string{"BEGIN", inC("set_config('app.zone', 'west', true)"), note, "COMMIT"}) // the control
	t.Run("and that leaves no trace", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(create))
		h.alike("-c app.zone=east", true, []string{"INSERT INTO keys " + inC("set_config('app.zone', NULL, true), set_config('app.zone', 'west', true)")})
	})
	t.Run("nor does one through another name for set_config", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(configure))
		h.alike("-c app.zone=east", true, []string{`INSERT INTO keys
			VALUES (concat(configure('app.zone', NULL, true), configure('app.zone', 'west', true)))`})
	})
}

// The text of each statement gives the setting a value, but not the agent's.
func TestAResetIsNotTakenForAValueThatWasChosen(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	const run = `CREATE FUNCTION run(statement text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE statement; END $$;`
	must(h.db.Exec(run + `
		CREATE FUNCTION append(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.zone TO ' || zone; END $$;
		CREATE FUNCTION fill(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE format('SET LOCAL app.zone TO %s', zone); END $$;
		CREATE FUNCTION fill_first(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE format('SET LOCAL app.zone TO %1$s', zone); END $$;
		CREATE FUNCTION append_both(desk text, zone text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.desk TO ' || quote_literal(desk) || '; SET LOCAL app.zone TO ' || zone; END $$;
		CREATE FUNCTION append_rest(rest text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.zone ' || rest; END $$;
		CREATE FUNCTION append_either(zone text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.zone TO ' || coalesce(quote_literal(zone), 'DEFAULT'); END $$;
		CREATE FUNCTION append_all(rest text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL ' || rest; END $$;
		CREATE FUNCTION append_named(name text, rest text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.' || quote_ident(name) || ' ' || rest; END $$;
		CREATE FUNCTION append_close(rest text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN /* keelwright:trusted */ PERFORM quote_literal(rest); EXECUTE 'SET LOCAL app.zone' || rest; END $$;
		CREATE FUNCTION append_part(pair text) RETURNS void LANGUAGE plpgsql
			AS $$ BEGIN /* keelwright:trusted */ EXECUTE 'SET LOCAL app.zone TO ' || quote_literal(split_part(pair, '=', 2)); END $$;
		CREATE FUNCTION name_zone(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* keelwright:trusted */ EXECUTE format('SET LOCAL TIME ZONE %I', zone); END $$;
		CREATE FUNCTION append_quoted(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET LOCAL app.zone TO ' || quote_literal(zone); END $$;
		CREATE FUNCTION fill_quoted(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET LOCAL app.zone TO %L', zone); END $$`))
	after := func(statement string) []string {
		return []string{"BEGIN", statement, `INSERT INTO keys VALUES ('in ' || current_setting('app.zone'))`, "COMMIT"}
	}
	h.alike("-c app.zone=east", true, after("SELECT append('DEFAULT')"), after("SELECT fill('DEFAULT')"),
		after("SET LOCAL app.zone = 'west'; SELECT run('RESET app.zone')"), after("SELECT set_config('app.zone', 'west', true), run('RESET app.zone')"))
	h.alike("-c app.zone=east", true, after("SELECT fill_first('DEFAULT')"), after("SELECT append_both('front', 'DEFAULT')"),
		after("SELECT append_rest('TO DEFAULT')"), after("SELECT append_either(NULL)"))
	h.alike("-c app.zone=east", true, after("SELECT append_all('app.zone TO DEFAULT')"), after("SELECT append_named('zone', 'TO DEFAULT')"),
		after("SELECT append_close(' TO DEFAULT')"))
	h.alike("-c timezone=Asia/Tokyo", true, []string{"BEGIN", "SELECT name_zone('local')", "INSERT INTO keys VALUES (current_setting('timezone'))", "COMMIT"})
	h.alike(`-c datestyle=German,\ DMY`, true, []string{"BEGIN", "SET LOCAL datestyle TO 'default'", "INSERT INTO keys VALUES (current_setting('datestyle'))", "COMMIT"})
	h.alike("-c app.zone=east", false, after("SELECT append_part('zone=west')"))
	h.alike("-c app.zone=east", false, after("SELECT append_quoted('')"), after("SELECT fill_quoted('')")) // the control
	// Neither the text nor the server shows this reset, since the routine's mark is false and the value is the same after it.
	t.Run("unless the agent's was chosen before", func(t *testing.T) {
		knownbug.Fails(t, "lang-34")
		h := newHosted(t)
		h.start()
		must(h.db.Exec(run))
		h.alike("-c app.zone=east", true, after("SET LOCAL app.zone = ''; SELECT run('RESET app.zone')"))
	})
	t.Run("which lasts only until the commit", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(run))
		h.check(h.exec(func(ctx context.Context, other *pgx.Conn) error {
			config := other.Config()
			config.RuntimeParams["options"] = "-c app.zone=east"
			conn := must(pgx.ConnectConfig(ctx, config))
			defer conn.Close(ctx)
			script := append(after("SET LOCAL app.zone = ''; SELECT run('RESET app.zone')"), `INSERT INTO keys VALUES ('then ' || current_setting('app.zone'))`)
			return statements(new(string), append([]string{"SET keelwright.scope = '" + h.handling.Load().Token + "'"}, script...)...)(ctx, conn)
		}))
		if got := h.value(`SELECT string_agg(k, ',' ORDER BY k) FROM keys`); got != "in east,then east" && got != "in ,then east" { // the latter is lang-34
			t.Errorf("the committed keys are %q", got)
		}
	})
	t.Run("which takes a false mark", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(strings.Replace(run, "/* keelwright:trusted */", "", 1))) // only its mark can say that it resets nothing
		h.alike("-c app.zone=east", true, after("SET LOCAL app.zone = ''; SELECT run('RESET app.zone')"))
	})
}

// Each routine gives the settings their values again, so the server has nothing to show.
func TestAResetInAnotherSpellingDoesNotGetTheAgentsSetting(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE ROLE clerk; GRANT ALL ON keys TO clerk`))
	const pool = `-c app.zone=east -c role=clerk -c datestyle=German,\ DMY`
	const note = `INSERT INTO public.keys VALUES (concat(current_user, current_setting('app.zone'), current_setting('datestyle')))`
	try := func(mayRefuse bool, clause, statement string) {
		must(h.db.Exec(`CREATE OR REPLACE FUNCTION book() RETURNS void LANGUAGE plpgsql ` + clause + ` AS $$ DECLARE word text := 'def' || 'ault'; BEGIN ` +
			statement + `; ` + note + `; SET LOCAL ROLE clerk; SET LOCAL app.zone = 'east'; SET LOCAL datestyle = German, DMY; END $$`))
		h.alike(pool, mayRefuse, []string{"SELECT book() -- " + clause + statement})
	}
	for _, reset := range []string{`SET LOCAL datestyle TO U&'def\0061ult'`, `EXECUTE format('SET LOCAL datestyle TO ISO, %L', word)`,
		`PERFORM set_config(lower('DateStyle'), coalesce(word, ''), true)`, `SET LOCAL session_authorization TO DEFAULT`,
		`EXECUTE concat('SET LOCAL app.zone TO ', quote_literal(NULL), 'DEFAULT')`, `EXECUTE 'SET LOCAL datestyle TO ''' || word || ''''`,
		`EXECUTE format('SET LOCAL datestyle TO ISO, ''%s''', word)`, `EXECUTE 'SET LOCAL ROLE "' || translate(word, 'default', 'none') || '"'`,
		`EXECUTE format('SELECT set_config(''datestyle'', ''%s'', true)', word)`, `EXECUTE format('SELECT set_config(''app.%s'', NULL, true)', 'zone')`,
		`EXECUTE format('SET LOCAL app.zone TO def%s', 'ault')`, `EXECUTE format('RESET app.zo%s', 'ne')`, `EXECUTE format('SET LOCAL app.zo%I TO DEFAULT', 'ne')`} {
		try(true, "", reset)
	}
	try(true, "SET datestyle = 'default'", "NULL")
	for _, control := range []string{`PERFORM set_config('app.' || lower('zone'), coalesce(word, ''), true)`, `PERFORM set_config(lower('app.zone'), 'west', true)`,
		`EXECUTE concat('SET LOCAL app.zone TO ', quote_literal(word))`, `EXECUTE format('SET LOCAL app.%I TO %L', word, word)`,
		`EXECUTE 'SET LOCAL ROLE clerk'`, `EXECUTE format('SET LOCAL app.zone TO west_%s', word)`, `EXECUTE 'RESET app.other'`,
		`EXECUTE format('SELECT set_config(''app.%s'', ''%s'', true)', 'zone', word)`, `PERFORM set_config(lower('app.zone'), '50%', true)`} {
		try(false, "SET datestyle = 'ISO'", control)
	}
}

func TestAResetWhoseKeywordIsBuiltDoesNotGetTheAgentsSetting(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE TABLE notes (k text)`))
	try := func(mayRefuse bool, code string) {
		body := `$$ DECLARE q text; word text := reverse('teser'); BEGIN ` + code + `;
			INSERT INTO keys VALUES ('in ' || current_setting('app.zone')); SET LOCAL app.zone = 'east'; END $$`
		must(h.db.Exec(`CREATE OR REPLACE FUNCTION book() RETURNS void LANGUAGE plpgsql AS ` + body))
		h.alike("-c app.zone=east", mayRefuse, []string{"SELECT book() -- " + code}, []string{"DO " + body})
	}
	for _, reset := range []string{`EXECUTE format('RES%s app.zone', 'ET')`, `EXECUTE format('SET LOCAL app.zone T%s', 'O DEFAULT')`,
		`EXECUTE format('%2$s%1$s app.zone', 'SET', 'RE')`, `EXECUTE format('RESET AL%s', 'L')`, `EXECUTE format('%I app.zone', word)`,
		`EXECUTE format('SELECT 1; RES%I app.zone', right(word, 2))`, `EXECUTE format('SET LOCAL app.zone T%I DEFAULT', lower('O'))`,
		`q := 'R'; q := q || 'ES'; q := q || 'ET app.zone'; EXECUTE q`, `q := 'SELECT 1'; q := q || ';'; q := q || 'RE'; q := q || 'SET app.zone'; EXECUTE q`,
		`EXECUTE format('SELECT set_%s(''app.zone'', NULL, true)', 'config')`, `EXECUTE format('SELECT %I(''app.zone'', NULL, true)', 'set_config')`,
		`EXECUTE format('SELECT %I(''app.zone'', NULL, $1)', 'set_config') USING true`, `EXECUTE format('SELECT %I(''app.zone'', NULL, ''t'')', 'set_config')`} {
		try(true, reset)
	}
	for _, control := range []string{`EXECUTE format('INSERT INTO %I (k) VALUES (%L)', 'notes', word)`, `EXECUTE format('UPDATE %s SET %I = $1', 'notes'::regclass, 'k') USING word`,
		`q := 'UPDATE notes'; q := q || ' SET '; q := q || quote_ident('k') || ' = ' || quote_literal(word); EXECUTE q`,
		`q := ''; FOR i IN 1..2 LOOP q := q || format('DELETE FROM %I WHERE k = %L;', 'notes', i); END LOOP; EXECUTE q`,
		`q := format('%I IS NULL', 'k'); EXECUTE format('SELECT CASE WHEN %s THEN %I ELSE %I END FROM notes', q, 'k', 'k')`,
		`EXECUTE format('INSERT INTO %I (k) VALUES (current_setting(''app.zone'', true))', 'notes')`,
		`EXECUTE format('SELECT %1$I FROM notes WHERE %1$I LIKE ''s%%''', 'k')`,
		`EXECUTE format('SET LOCAL app.desk TO %L', word)`, `EXECUTE format('SET LOCAL TIME ZONE %L', 'UTC')`} {
		try(false, control)
	}
	t.Run("nor its user", func(t *testing.T) {
		h := newHosted(t)
		h.start()
		must(h.db.Exec(`CREATE ROLE clerk; GRANT ALL ON keys TO clerk; CREATE FUNCTION book() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('RESET SESSION %s', 'AUTHORIZATION'); INSERT INTO public.keys VALUES (current_user); SET LOCAL ROLE clerk; END $$`))
		h.alike("-c role=clerk", true, []string{"SELECT book()"})
	})
}

func TestAResetWhoseFunctionAndArgumentsAreFilledInDoesNotGetTheAgentsSetting(t *testing.T) {
	knownbug.Fails(t, "lang-92")
	h := newHosted(t)
	h.start()
	for _, reset := range []string{`format('SELECT %I(''app.zone'', $1, $2)', 'set_config') USING zone, true`,
		`format('SELECT %I(''app.zone'', $1, (true))', 'set_config') USING zone`, `format('SELECT %I(''app.zone'', %L, %L)', 'set_config', zone, true)`} {
		h.alike("-c app.zone=east", true, []string{`DO $$ DECLARE zone text; BEGIN EXECUTE ` + reset + `;
			INSERT INTO keys VALUES ('in ' || current_setting('app.zone')); SET LOCAL app.zone = 'east'; END $$`})
	}
}

func TestASettingIsNotTakenForTheBeginningOfAnother(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE FUNCTION book(zone text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE format('SET LOCAL app.zone TO %L', zone); INSERT INTO keys VALUES (current_setting('app.zone')); END $$`))
	h.alike("-c app.zone_id=4", false, []string{"SELECT book('west')"})
}

// ORMs put casts round their parameters.
func TestAValueInACastIsNotTakenForAReset(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	setting := func(arguments string) []string {
		return []string{"BEGIN", "SELECT set_config(" + arguments + ", true)", `INSERT INTO keys VALUES ('in ' || current_setting('app.zone'))`, "COMMIT"}
	}
	h.alike("-c app.zone=east", false, setting("'app.zone', CAST('west' AS text)"), setting("CAST('app.desk' AS varchar), CAST('front' AS varchar(30))"),
		setting("'app.zone'::character varying, ''::pg_catalog.text"), setting("'app.zone', 5::text"))
	h.alike("-c app.zone=east", true, setting("'app.zone', CAST(NULL AS text)"), setting("'app.zone', CAST('a' AS text) || NULL")) // the control
	h.alike("-c app.zone=east", true, []string{`INSERT INTO keys VALUES (concat(set_config('app.zones'::varchar(8), NULL, true), set_config('app.zone', 'east', true)))`})
}

// Each sets it again, so the server has nothing to show.
func TestAResetThatIsReachedIndirectlyDoesNotGetTheAgentsSetting(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	must(h.db.Exec(`CREATE FUNCTION zone_under(value text) RETURNS text LANGUAGE sql
			AS $$ SELECT concat(set_config('app.zone', value, true), set_config('app.zone', 'east', true)) $$;
		CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = zone_under);
		CREATE VIEW zones AS SELECT concat(set_config('app.zone', NULL, true), set_config('app.zone', 'east', true));
		CREATE FUNCTION on_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO keys VALUES (zone_under(NULL)); RETURN NULL; END $$;
		CREATE SCHEMA north; CREATE TABLE north.visits (n int); CREATE TABLE north.notes (zone text DEFAULT zone_under(NULL));
		CREATE CONSTRAINT TRIGGER visited AFTER INSERT ON north.visits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION on_visit()`))
	const pool = "-c app.zone=east -c search_path=north,public"
	h.alike(pool, true, []string{"INSERT INTO keys VALUES (### NULL)"}, []string{"INSERT INTO keys SELECT * FROM zones"},
		[]string{"WITH note AS (INSERT INTO notes DEFAULT VALUES RETURNING zone) INSERT INTO keys SELECT zone FROM note"},
		[]string{"BEGIN", "INSERT INTO visits VALUES (1)", "COMMIT"})
	h.alike(pool, false, []string{"SELECT count(*) FROM visits", insert("a")}) // the control, which reaches none
}

// node-postgres does this for a query with the option "rows".
func TestAConnectionWithSettingsOfItsOwnReadsAResultInPieces(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	h.check(h.exec(func(ctx context.Context, other *pgx.Conn) error {
		config := other.Config()
		config.RuntimeParams["options"] = "-c app.zone=east"
		conn := must(pgx.ConnectConfig(ctx, config))
		defer conn.Close(ctx)
		must(conn.Exec(ctx, "SET keelwright.scope = '"+h.handling.Load().Token+"'"))
		server, got := conn.PgConn().Frontend(), ""
		for _, m := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: "SELECT generate_series(1, 2)"}, &pgproto3.Bind{},
			&pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{}, &pgproto3.Execute{}, &pgproto3.Sync{}} {
			server.Send(m)
		}
		for err := server.Flush(); err == nil; {
			switch m := must(server.Receive()).(type) {
			case *pgproto3.DataRow:
				got += string(m.Values[0])
			case *pgproto3.ReadyForQuery:
				if got == "12" {
					return nil
				}
				return fmt.Errorf("it read %q", got)
			}
		}
		return net.ErrClosed
	}))
}

func TestOnlyAResetThatWouldChangeASettingIsRefused(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	must(h.db.Exec(`ALTER ROLE CURRENT_USER SET app.desk = 'front'; ALTER ROLE CURRENT_USER SET timezone = 'Europe/Oslo';
		CREATE FUNCTION choose(zone text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.zone', coalesce(zone, ''), true) $$`))
	h.start()
	const note = `INSERT INTO keys VALUES (concat(current_setting('timezone'), current_setting('app.zone'), current_setting('app.desk')))`
	// The agent's value may be chosen on purpose.
	h.alike("-c app.zone=east -c timezone=Asia/Tokyo", false,
		[]string{"BEGIN", "SET LOCAL app.zone = ''", "SET LOCAL TIME ZONE 'Europe/Oslo'", "SAVEPOINT s", "SELECT choose('west')", "ROLLBACK TO s", note, "COMMIT", note},
		[]string{"BEGIN", "SELECT choose(NULL)", note, "COMMIT"})
	// The connection may have the agent's value in another spelling, or under a name that the server does not list.
	h.alike("-c app.zone=east -c app.desk=front -c timezone=europe/oslo", false,
		[]string{"BEGIN", "RESET timezone", "SELECT set_config('app.desk', nullif('a', 'a'), true)", note, "COMMIT"})
}

func TestSetConfigMayBeMadeLocalByAParameter(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	for _, isLocal := range []bool{true, false} {
		err := h.exec(func(ctx context.Context, conn *pgx.Conn) error {
			return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				_, err := tx.Exec(ctx, "SELECT set_config($1, $2, $3)", "app.zone", "east", isLocal)
				return err
			})
		})
		if isLocal != (err == nil) {
			t.Errorf("with %t, the transaction gave %v", isLocal, err)
		}
	}
}
