package reserve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// A charge names its clerk in a setting, which a default reads. A fee has no clerk.
func TestAPartsSettingReachesNoOtherPart(t *testing.T) {
	t.Run("installed", func(t *testing.T) { aPartsSettingReachesNoOtherPart(t, dialect.Apart(t)) })
	t.Run("18", func(t *testing.T) { aPartsSettingReachesNoOtherPart(t, dialect.OfVersion(t, "18")) })
}

func aPartsSettingReachesNoOtherPart(t *testing.T, dialect *sqltest.Dialect) {
	const local, read = `set_config('app.clerk', 'alice', true)`, `current_setting('app.clerk', true)`
	const built = `current_setting('app.' || 'clerk', true)`
	entries := &reserve.Rows{Table: "entries", Columns: []string{"kind"}}
	routine := func(body string) string {
		return `CREATE FUNCTION sign() RETURNS void LANGUAGE plpgsql AS $$ BEGIN ` + body + `; END $$`
	}
	for name, c := range map[string]struct{ schema, statement, clerk string }{
		"a statement":         {``, `SELECT ` + local, read},
		"a routine":           {routine("-- who it was\n SET LOCAL app.clerk = alice"), `SELECT sign()`, read},
		"a stored body":       {`CREATE FUNCTION sign() RETURNS text RETURN ` + local, `SELECT sign()`, read},
		"for the session":     {routine(`SET app.clerk = alice`), `SELECT sign()`, read},
		"a built name":        {routine(`EXECUTE format('SET LOCAL app.%s = alice', reverse('krelc'))`), `SELECT sign()`, read},
		"one of the server's": {routine(`SET application_name = alice`), `SELECT sign()`, `current_setting('application_name')`},
		"names built on both sides": {`CREATE FUNCTION put(k text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.' || k, 'alice', true) $$;
			CREATE FUNCTION get(k text) RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.' || k, true) $$`, `SELECT put('clerk')`, `get('clerk')`},
		"names built in stored bodies": {`CREATE FUNCTION put(k text) RETURNS text RETURN set_config('app.' || k, 'alice', true);
			CREATE FUNCTION get(k text) RETURNS text RETURN current_setting('app.' || k, true)`, `SELECT put('clerk')`, `get('clerk')`},
		"names built in a default and a statement": {``, `SELECT set_config('app.' || 'clerk', 'alice', true)`, built},
		"names built in a default and a routine":   {routine(`EXECUTE format('SET LOCAL app.%s = alice', 'clerk')`), `SELECT sign()`, built},
		"names built in two defaults":              {`ALTER TABLE tickets ADD signed text DEFAULT set_config('app.' || 'clerk', 'alice', true)`, ``, built},
		"a role":                                   {`CREATE ROLE alice SUPERUSER;` + routine(`SET LOCAL ROLE alice`), `SELECT sign()`, `current_user`},
		"a default":                                {`ALTER TABLE tickets ADD signed text DEFAULT ` + local, ``, read},
		"a trigger": {`CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM ` + local + `; RETURN NULL; END $$;
			CREATE TRIGGER sign AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION sign()`, ``, read},
	} {
		t.Run(name, func(t *testing.T) {
			h, sign := &harbor{Database: dialect.Database(t), t: t}, &reserve.Custom{Name: "sign", Confirm: c.statement, Cancel: `SELECT`}
			h.Do(`CREATE TABLE tickets (id int);` + c.schema + `; CREATE TABLE entries (kind text, clerk text DEFAULT ` + c.clerk + `)`)
			defer h.Do(`DROP SCHEMA ` + h.Name() + ` CASCADE`) // or its code would make the store careful in the other cases
			h.serve(func(hold *reserve.Hold, kind string) {
				if kind == "charge" && c.statement != "" {
					hold.Run(sign)
				} else if kind == "charge" {
					hold.Insert(tickets, 1)
				}
				hold.Insert(entries, kind)
			}, sign, tickets, entries)
			var commits []func() error
			for n, kind := range strings.Fields("fee charge fee") {
				h.ok(h.send(n, kind))
				commits = append(commits, func() error { return h.commit(n) })
			}
			h.ok(h.together(commits...)...)
			h.ok(h.send(4, "charge"), h.commit(4), h.send(5, "fee"), h.commit(5))
			for kind, want := range map[string]int64{"fee": 0, "charge": 2} {
				h.wantNumber(fmt.Sprintf(`SELECT count(*) FROM entries WHERE kind = '%s' AND clerk = 'alice'`, kind), want)
			}
		})
	}
}

// A pooler, too, makes its client's settings with SET. No text in the database names those, and none here names the region.
func TestTheSessionKeepsItsOwnSettingsWhenAPartsAreUndone(t *testing.T) {
	t.Run("routines spell what they read", func(t *testing.T) { theSessionKeepsItsOwnSettings(t, `'app.other'`) })
	t.Run("one builds a name", func(t *testing.T) { theSessionKeepsItsOwnSettings(t, `$1`) })
}

func theSessionKeepsItsOwnSettings(t *testing.T, name string) {
	h := &harbor{Database: dialect.OfVersion(t, "18").Database(t), t: t}
	h.Do(`CREATE TABLE entries (seen text DEFAULT concat_ws(' ', current_setting('app.tenant'), current_setting('app.' || 'region'), current_setting('TimeZone'), current_setting('jit')));
		CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = acme; EXECUTE reverse('htron = noiger.ppa TES'); SET TIME ZONE 'Europe/Oslo'; END $$;
		CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()`)
	h.Do(`CREATE FUNCTION get(text) RETURNS text LANGUAGE sql AS $$ SELECT current_setting(` + name + `) $$`)
	enter := &reserve.Custom{Name: "enter", Confirm: `INSERT INTO entries DEFAULT VALUES RETURNING set_config('app.tenant', 'globex', false), set_config('TimeZone', 'Asia/Tokyo', false)`}
	h.serve(func(hold *reserve.Hold, _ string) { hold.Run(enter) }, enter)
	h.ok(h.send(1, ""), h.send(2, ""), h.send(3, ""))
	h.ok(h.together(func() error { return h.commit(1) }, func() error { return h.commit(2) })...)
	h.ok(h.commit(3))
	h.wantNumber(`SELECT count(*) FROM entries WHERE seen = 'acme north Europe/Oslo off'`, 3)
}

// The service's role may not make these settings, and so cannot put them back by name.
func TestAPrivilegedSettingNeitherStopsACommitNorReachesAnother(t *testing.T) {
	for name, value := range map[string]string{"log_min_error_statement": "fatal", "plpgsql.variable_conflict": "use_column"} {
		t.Run(name, func(t *testing.T) {
			h := &harbor{Database: dialect.Apart(t).Database(t), t: t}
			owner := "owner_" + h.Name()
			h.Do(`CREATE ROLE `+owner+` LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO `+owner, fmt.Sprintf(`CREATE TABLE entries (seen text);
				CREATE FUNCTION enter() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
				BEGIN INSERT INTO entries VALUES (current_setting('%s')); SET LOCAL %[1]s = %s; END $$`, name, value))
			h.DSN += "&user=" + owner
			enter := &reserve.Custom{Name: "enter", Confirm: `SELECT enter()`}
			h.serve(func(hold *reserve.Hold, _ string) { hold.Run(enter) }, enter)
			h.ok(h.send(1, ""), h.send(2, ""), h.send(3, ""))
			h.ok(h.together(func() error { return h.commit(1) }, func() error { return h.commit(2) })...)
			h.ok(h.commit(3))
			h.wantNumber(`SELECT count(*) FROM entries WHERE seen <> '`+value+`'`, 3)
		})
	}
}

// The ticket's default reads a name that it builds. Each case has a routine that makes one too.
func TestBehindAPoolerNoPartRunsWhoseSettingsCouldNotBeUndone(t *testing.T) {
	const put = `CREATE FUNCTION put(k text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.' || k, 'alice', true) $$;`
	trigger := func(body string) string {
		return `CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NULL; END $$;
			CREATE TRIGGER sign AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION sign()`
	}
	dialect := dialect.Apart(t)
	for name, c := range map[string]struct {
		migration string
		refused   bool
	}{
		"nothing calls it":      {put + trigger(`NULL`), false},
		"a trigger calls it":    {put + trigger(`PERFORM PUT('clerk')`), true},
		"dynamic SQL may":       {put + trigger(`EXECUTE 'SELECT pu' || 't(''clerk'')'`), true},
		"a default leads to it": {put + `CREATE FUNCTION sign() RETURNS text RETURN put('clerk'); ALTER TABLE tickets ADD signed text DEFAULT sign()`, true},
		"a SET that is built":   {trigger(`EXECUTE concat_ws(' ', 'SET', 'app.' || 'clerk = alice')`), true},
	} {
		t.Run(name, func(t *testing.T) {
			h := &harbor{Database: dialect.Database(t), t: t}
			h.Do(`CREATE TABLE tickets (id int, clerk text DEFAULT current_setting('app.' || 'clerk', true))`)
			defer h.Do(`DROP SCHEMA ` + h.Name() + ` CASCADE`)
			pooler := newPooler(t, h.DSN)
			t.Cleanup(func() { h.ok(pooler.Close()) })
			h.DSN = pooler.DSN()
			h.serve(func(hold *reserve.Hold, id string) {
				if hold.Lock(id); id != "" {
					ticket(hold, id)
				}
			}, tickets)
			h.Do(c.migration)
			votes := h.together(func() error { return h.send(1, "1") }, func() error { return h.send(2, "") })
			h.ok(votes[1]) // it runs no code
			if opening := reserve.Migrate(t.Context(), h.DSN, tickets); c.refused {
				h.want(votes[0], errFailed, "spell the names out")
				h.want(opening, errFailed, "spell the names out")
			} else {
				h.ok(votes[0], opening, h.commit(1))
			}
		})
	}
}

func TestAPrivilegedSettingErasesNoneThatALoginHasMade(t *testing.T) {
	h := &harbor{Database: dialect.OfVersion(t, "18").Database(t), t: t}
	const quietly = `CREATE OR REPLACE FUNCTION enter() RETURNS void LANGUAGE plpgsql SECURITY DEFINER %s AS $$ BEGIN %s; INSERT INTO entries DEFAULT VALUES; END $$`
	h.Do(`CREATE ROLE clerk LOGIN`, `GRANT ALL ON SCHEMA `+h.Name()+` TO clerk`, fmt.Sprintf(quietly, ``, `SET LOCAL log_min_error_statement = fatal`),
		`CREATE TABLE entries (region text DEFAULT current_setting('app.' || 'region'));
		CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.' || 'region', 'north', false); END $$;
		CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()`)
	h.DSN += "&user=clerk"
	enter := &reserve.Custom{Name: "enter", Confirm: `SELECT enter()`}
	h.serve(func(hold *reserve.Hold, _ string) { hold.Run(enter) }, enter)
	h.want(h.send(1, ""), errFailed, "SET clause")
	h.Do(fmt.Sprintf(quietly, `SET log_min_error_statement = fatal`, `NULL`)) // as the error advises
	h.ok(h.send(2, ""), h.commit(2), h.send(3, ""), h.commit(3))
	h.wantNumber(`SELECT count(*) FROM entries WHERE region = 'north'`, 2)
}

func TestNoVoteRestsOnASettingThatTheCommitWillLack(t *testing.T) {
	const name = `SELECT set_config('app.clerk', '7', true)`
	once, again := &reserve.Custom{Name: "once", Reserve: name}, &reserve.Custom{Name: "again", Confirm: name}
	h := &harbor{Database: dialect.Apart(t).Database(t), t: t}
	h.Do(`CREATE TABLE tickets (id int, clerk int DEFAULT current_setting('app.clerk')::int)`)
	h.serve(func(hold *reserve.Hold, id string) {
		if hold.Run(once); id == "2" {
			hold.Run(again)
		}
		ticket(hold, id)
	}, once, again, tickets)
	h.want(h.send(1, "1"), errFailed, "integer")
	h.ok(h.send(2, "2"), h.commit(2))
	h.wantNumber(`SELECT sum(clerk) FROM tickets`, 7)
}
