package languages

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// copying has the functions by which a schema's rows move. It works out a key's slot in SQL.
const copying = `
CREATE VIEW %[1]s.placed AS SELECT *, (get_byte(h, 0) << 2 | (get_byte(h, 1) >> 6)) + 1 AS slot FROM %[1]s.counts, sha256(convert_to(k, 'UTF8')) AS h;
CREATE FUNCTION %[1]s.keelwright_slot(%[1]s.counts) RETURNS int LANGUAGE sql IMMUTABLE AS
	$$SELECT (get_byte(h, 0) << 2 | (get_byte(h, 1) >> 6)) + 1 FROM sha256(convert_to($1.k, 'UTF8')) AS h$$;
CREATE FUNCTION %[1]s.keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql STABLE AS
	'SELECT k, to_jsonb(n) FROM %[1]s.placed WHERE slot BETWEEN first AND last';
CREATE FUNCTION %[1]s.keelwright_write_row(key text, data jsonb) RETURNS void LANGUAGE sql AS
	'INSERT INTO %[1]s.counts VALUES (key, data::int)';
CREATE FUNCTION %[1]s.keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS
	'DELETE FROM %[1]s.counts WHERE k IN (SELECT k FROM %[1]s.placed WHERE slot BETWEEN first AND last)'`

func (w *world) command(args ...string) string {
	w.Helper()
	out, err := exec.CommandContext(w.Context(), w.binary, args...).CombinedOutput()
	if err != nil {
		w.Fatalf("keelwright %v: %v\n%s", args, err, out)
	}
	return string(out)
}

func TestEveryLanguageCanBeAShardAndCallOne(t *testing.T) {
	t.Setenv("KEELWRIGHT_SHARDED", "1")
	w := newShardedWorld(t, 2)
	var keys [2]string // one for each shard
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		key := fmt.Sprint("müller#", i)
		keys[(keelwright.Slot(key)-1)/(shard.Slots/2)] = key
	}
	// Each client adds to the next language's rows in four ways. In the last, that one calls the third language too.
	const added = 5
	addAll := func(round string) {
		for i, client := range languages[1:] {
			next, third := languages[1+(i+1)%3], languages[1+(i+2)%3]
			for _, k := range keys {
				add := action{Do: "add", Text: k}
				call := func(service string, script ...action) action {
					return action{Do: "call", Service: service + "#" + k, URL: w.url(service, "/script"), Script: encode(script)}
				}
				ops := []op{{next + "#" + k, encode([]action{add})}}
				for _, o := range []order{
					{Op: "run", Script: encode([]action{call(next, add, call(third, add))})},
					{Op: "commit", Ops: ops},
					{Op: "exec", Ops: ops, Key: &key{next, round + k}},
					{Op: "run", Script: encode([]action{{Do: "step", Service: ops[0].Service, Script: ops[0].Payload}})},
				} {
					w.eventually(client+" commits "+encode(o), func() bool {
						a := w.ask(client, o)
						if a.Error.Kind != "" {
							t.Log(a.Error)
						}
						return a.Error.Kind == ""
					})
				}
			}
		}
	}

	addAll("before")
	mover := w.cluster.Join("mover.toml")
	w.command("issue", "client", shard.Mover, "--any-service", "--authority", w.cluster.Join("authority.toml"), "--out", mover)
	for _, language := range languages[1:] {
		_, err := w.db.Exec(fmt.Sprintf(copying, language) + ";" + fmt.Sprintf(copying, schemaOf(shard.Name(language, 1))))
		w.check(err)
		w.command("shard", "add", shard.Name(language, 1), "--profile", mover)
		if status := w.command("shard", "status", language, "--json", "--profile", w.cluster.Client()); strings.Count(status, `"open": 512`) != 2 {
			t.Errorf("the shards do not have half each:\n%s", status)
		}
	}
	addAll("after")

	for i, language := range languages[1:] {
		w.checkPlainCall(language, keys[1])
		w.checkAwait(language, languages[1+(i+1)%3], keys[0])
		w.checkNewTables(language, keys[0])
	}

	w.settle()
	for _, name := range w.services() {
		_, n := shard.Split(name)
		var got string
		w.check(w.db.QueryRow(fmt.Sprintf(`SELECT coalesce(string_agg(k || ' ' || n, ', '), '') FROM %s.counts`, schemaOf(name))).Scan(&got))
		if want := fmt.Sprint(keys[n], " ", 2*added); got != want {
			t.Errorf("%s has the rows %q, and should have %q", name, got, want)
		}
	}

	w.kill(w.named("%s's agent", languages[1:]...)...)
	w.checkPlainCall("java", keys[1])
	w.untilAdmitted(func(language string) { w.checkPlainCall(language, keys[1]) })
}

// checkPlainCall reads a key of the second shard at the first, by a request with no ticket.
func (w *world) checkPlainCall(language, key string) {
	post := func(a action) (int, string) { return w.plainly(language, a) }
	if status, _ := post(action{Do: "echo", Text: key}); status != http.StatusOK {
		w.Errorf("%s answered a plain request that makes no statement with status %d", language, status)
	}
	status, reply := post(action{Do: "value", Text: `SELECT count(*)::text FROM counts WHERE k = '` + key + `'`})
	if status != http.StatusInternalServerError {
		w.Errorf("%s answered a plain read of another shard's row with status %d and %q", language, status, reply)
	}
}

// checkNewTables makes tables at the first shard, which has slot 1 and a key's, and writes to each at once.
func (w *world) checkNewTables(language, key string) {
	ways := map[string]func(statement string) bool{
		"outside": func(statement string) bool {
			status, _ := w.plainly(language, action{Do: "outside", Text: statement})
			return status == http.StatusOK
		},
		"inside": func(statement string) bool {
			ops := []op{{language + "#" + key, encode([]action{{Do: "sql", Text: statement}})}}
			return w.ask(language, order{Op: "exec", Ops: ops, ReadYourWrites: true}).Error.Kind == ""
		},
	}
	for table, write := range ways {
		_, err := w.db.Exec(fmt.Sprintf(`CREATE TABLE %s.%s (slot int); CREATE FUNCTION %[1]s.keelwright_slot(%[1]s.%s)
			RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot'`, language, table))
		w.check(err)
		if write(fmt.Sprintf(`INSERT INTO %s VALUES (%d)`, table, shard.Slots)) {
			w.Fatalf("%s wrote another shard's row to a new table, %s a transaction", language, table)
		}
		w.eventually(language+" writes its own row", func() bool { return write(`INSERT INTO ` + table + ` VALUES (1)`) })
	}
}

// checkAwait commits at a language's service. Another that had no part looks like one that has lost it.
func (w *world) checkAwait(language, bystander, key string) {
	var tx string
	w.eventually(language+" commits", func() bool {
		a := w.ask(language, order{Op: "commit", Ops: []op{{language + "#" + key, encode([]action{{Do: "idle"}})}}})
		tx = a.Tx
		return a.Error.Kind == ""
	})
	for service, want := range map[string]failure{
		language:  {},
		bystander: {Kind: "unapplied", Lost: true},
		"nobody":  {Kind: "unapplied", CannotTell: true},
	} {
		got := w.ask(language, order{Op: "await", Tx: tx, Services: []string{service}}).Error
		if got.Kind != want.Kind || got.Lost != want.Lost || got.CannotTell != want.CannotTell {
			w.Errorf("%s awaited %s and got %+v", language, service, got)
		}
	}
}
