package library

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

const randomScripts = 60

// The tables have a check, a deferred foreign key and a deferred trigger, and there is another schema for search_path to choose.
const (
	randomSchema = `CREATE SCHEMA south;
		CREATE TABLE b.items (id int PRIMARY KEY, n int CHECK (n < 40), note text);
		CREATE TABLE south.items (LIKE b.items INCLUDING ALL);
		CREATE TABLE b.tags (item int REFERENCES b.items DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE b.log (note text);
		CREATE FUNCTION b.log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO b.log VALUES (current_setting(''TimeZone'')); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER log AFTER DELETE ON b.items DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION b.log()`
	randomReset    = `TRUNCATE b.items, south.items, b.tags, b.log; INSERT INTO b.items VALUES (1, 1), (2, 5), (5, 1)`
	randomContents = `SELECT concat((SELECT json_agg(t ORDER BY id) FROM b.items t), (SELECT json_agg(t ORDER BY id) FROM south.items t),
		(SELECT json_agg(t ORDER BY item) FROM b.tags t), (SELECT json_agg(t ORDER BY note) FROM b.log t))`
)

// In these, # is a small number. Only a statement that sets the time zone shows it, since drivers choose their own.
var (
	randomStatements = []string{
		"INSERT INTO items VALUES (#, 1)",
		"INSERT INTO items VALUES (#, 2) ON CONFLICT (id) DO UPDATE SET n = items.n + 1",
		"INSERT INTO items VALUES (8, 8); INSERT INTO items VALUES (#, 8)",
		"INSERT INTO b.tags VALUES (5)",
		"UPDATE items SET n = n * 3 WHERE id = #",
		"UPDATE items SET n = n + #",
		"UPDATE items SET note = 'é''' || current_setting('IntervalStyle') || coalesce(current_setting('app.zone', true), '') WHERE id = #",
		"DO 'BEGIN UPDATE items SET n = n + 20; EXCEPTION WHEN check_violation THEN UPDATE items SET n = 0; END'",
		"SET LOCAL TIME ZONE 'America/Lima'; DELETE FROM items WHERE id = #",
		"SET LOCAL search_path = south",
		"SET LOCAL IntervalStyle = sql_standard",
		"SELECT set_config('app.zone', 'zone #', true)",
	}
	randomQueries = []string{
		"SELECT concat('[', string_agg(concat_ws(':', id, n, note), ',' ORDER BY id), ']') FROM items WHERE id <= #",
		"SELECT concat('n', (SELECT n FROM items WHERE id = # FOR UPDATE))",
		"SELECT concat('q', (SELECT sum(n) FROM items) / (# - 1), 1 / (# - 1))",
		"SELECT concat(current_schema, '1 day -2 hours'::interval, current_setting('app.zone', true))",
		"SELECT concat('logged', count(*)) FROM b.log",
	}
)

// randomScript draws statements by themselves and in database transactions, which may have savepoints. It ignores each one's failure.
func randomScript(random *rand.Rand) (all []action) {
	one := func() action {
		a := statement(randomStatements[random.IntN(len(randomStatements))])
		if random.IntN(3) == 0 {
			a = action{Do: "value", Text: randomQueries[random.IntN(len(randomQueries))]}
		}
		a.Text = strings.ReplaceAll(a.Text, "#", fmt.Sprint(1+random.IntN(4)))
		return a
	}
	for range 8 {
		var inner []action
		for range 1 + random.IntN(4) {
			if random.IntN(4) == 0 {
				inner = append(inner, statement("SAVEPOINT a"), try(one()), statement("ROLLBACK TO a"))
			}
			inner = append(inner, one())
		}
		all = append(all, try([]action{one(), committed(inner...), committed(inner...), rolledBack(inner...)}[random.IntN(4)]))
	}
	return all
}

var sqlCases = []testCase{
	{"sql: random statements do what they do in the database itself, or else the transaction aborts", func(t *trial) {
		conn, err := pgx.Connect(t.ctx, t.server.DSN(second))
		t.check(err)
		defer conn.Close(t.ctx)
		do := func(sql string) string {
			values, err := plain{conn: conn}.Query(t.ctx, sql)
			t.check(err)
			return strings.Join(values, "")
		}
		do(randomSchema)
		defer do(`DROP SCHEMA south CASCADE; DROP TABLE b.items, b.tags, b.log; DROP FUNCTION b.log`)
		var aborts []string
		for seed := range uint64(randomScripts) {
			actions := randomScript(rand.New(rand.NewPCG(seed, 0)))
			do(randomReset)
			before := do(randomContents)
			want, err := script.Run(t.ctx, plain{conn: conn}, []byte(of(actions...)))
			t.check(err)
			after := do(randomContents)
			do(randomReset)
			order := run([]action{call(second, t.b.url(), actions...), step(second, actions...)}[seed%2])
			order.ReadYourWrites = true
			answer := t.ask(t.peer, order)
			if e := answer.Error; e != nil && e.Kind == stream.Aborted {
				aborts, want, after = append(aborts, fmt.Sprint("seed ", seed, ": ", e.Message)), nil, before
			} else if e != nil {
				t.fatalf("seed %d gave %s", seed, encode(e))
			}
			if got, stored := answer.Values[output], do(randomContents); got != string(want) || stored != after {
				t.fatalf("seed %d: %s\n       gave %q and left %s\n       want %q and      %s", seed, of(actions...), got, stored, want, after)
			}
		}
		if len(aborts) > randomScripts/10 {
			t.fatalf("too many scripts were refused:\n%s", strings.Join(aborts, "\n"))
		}
	}},
}

// plain runs a script's SQL on the database itself. It can do nothing else.
type plain struct {
	script.Environment
	conn *pgx.Conn
}

func (p plain) Query(ctx context.Context, sql string, _ ...any) ([]string, error) {
	return script.Values(p.conn.PgConn().Exec(ctx, sql).ReadAll())
}

func (p plain) Transaction(ctx context.Context, commit bool, f func(script.Environment) error) error {
	return script.Transact(ctx, p, commit, f)
}
