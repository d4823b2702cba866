package agent

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

func TestALentConnectionEndsEachDatabaseTransactionAsTheServerWould(t *testing.T) {
	fewAtOnce(t)
	all := newHosted(t)
	all.start()
	const declare = "DECLARE c CURSOR FOR SELECT 1"
	for name, scripts := range map[string][][]string{
		"cursors and savepoints": {
			{"SAVEPOINT s", insert("a"), "ROLLBACK TO s", "RELEASE s", "LOCK keys", declare, "LOCK keys; SELECT 1"},
			{"BEGIN", declare, "COMMIT", "FETCH c", "BEGIN", declare, "COMMIT"},
			{"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "FETCH c", "CLOSE c"},
			{"BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "COMMIT", "FETCH c", "CLOSE c"},
		},
		"read-only transactions": {
			{"BEGIN READ ONLY", insert("a"), "COMMIT", "START TRANSACTION READ ONLY", "SELECT 1", "COMMIT", insert("b"), "BEGIN", insert("c"), "COMMIT"},
			{"BEGIN", "SELECT 1", "BEGIN READ ONLY", insert("a"), "COMMIT", "BEGIN READ ONLY", "BEGIN", insert("b"), "COMMIT"},
			{"BEGIN ISOLATION LEVEL READ COMMITTED,READ ONLY", insert("a"), "COMMIT"},
			{"BEGIN", "SET TRANSACTION READ ONLY", insert("a"), "COMMIT", "SET TRANSACTION READ ONLY", insert("b")},
		},
		"failed transactions": {
			{"BEGIN", insert("a"), insert("a"), insert("b"), "BEGIN", "COMMIT", insert("c")},
			{"BEGIN", insert("a"), "SAVEPOINT a", "SELECT 1/0", "SELEC 1", insert("b"), "SELECT 1; SELECT 2", "SELECT nothing", "ROLLBACK TO a", insert("c"), "COMMIT"},
		},
		"a setting for one query": {{"SET LOCAL app.zone = 'west'; " + insert("a"), `INSERT INTO keys VALUES ('in ' || current_setting('app.zone'))`}},
	} {
		all.run(name, func(h *hosted) {
			for _, script := range scripts {
				h.alike("", script...)
			}
		})
	}

	all.run("a higher isolation level, asked for inside one", func(h *hosted) {
		if got, _ := h.runFrom(h.config.Postgres, "BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", insert("b"), "COMMIT"); strings.Contains(got, "INSERT") {
			h.Errorf("it gave %s", got)
		}
		h.want("")
	})

	all.run("a query that is only a BEGIN", func(h *hosted) {
		var got string
		_ = h.exec(statements(&got, "BEGIN"))
		if err := h.exec(statements(&got, insert("a"))); err != nil || got != "INSERT/I" {
			h.Errorf("in the next transaction, a statement gave %s, and Exec = %v", got, err)
		}
		h.want("a")
	})

	all.run("a statement that drops the prepared ones", func(h *hosted) { h.alike("", insert("a"), "SELECT 1; DEALLOCATE ALL", insert("b")) })

	all.run("set_config, which a parameter makes local or not", func(h *hosted) {
		for _, isLocal := range []string{"true", "false"} {
			err := h.exec(func(s *reference.Scope) error {
				conn := s.Conn()
				_, _, setErr := conn.Query("SELECT set_config($1, $2, $3)", "app.desk", "front", isLocal)
				_, _, err := conn.Query(`INSERT INTO keys VALUES ('at ' || current_setting('app.desk'))`)
				return errors.Join(setErr, err)
			})
			if isLocal == "true" {
				h.check(err)
				h.want("at ")
			} else if err == nil {
				h.want("at front")
			}
		}
	})

	all.run("the id that it has inserted, once another has inserted too", func(h *hosted) {
		must(h.db.Exec(`CREATE TABLE invoices (id serial)`))
		const add = "INSERT INTO invoices DEFAULT VALUES RETURNING id"
		h.check(h.exec(func(s *reference.Scope) error {
			one, other := s.Conn(), s.Conn()
			_, own, addErr := one.Query(add)
			if _, last, err := one.Query("SELECT lastval()"); errors.Join(addErr, err) != nil || last[0] != own[0] {
				return errors.Join(addErr, err, errors.New("the control failed"))
			}
			_, _, addErr = other.Query(add)
			if _, last, err := one.Query("SELECT lastval()"); err == nil && last[0] != own[0] {
				h.Errorf("it inserted %s, and lastval gave %s", own, last)
			}
			return addErr
		}))
	})
}

func TestAHarmlessStatementDoesNotEndTheWork(t *testing.T) {
	fewAtOnce(t)
	for name, script := range map[string][]string{
		"the last is read-only by itself": {insert("a"), "SET TRANSACTION READ ONLY"},
		"a syntax error has COMMIT in it": {"BEGIN", insert("a"), "SAVEPOINT a", "SELECT 1/0", "SELECT 1; COMMIT WHEN", "ROLLBACK TO a", insert("c"), "COMMIT"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHosted(t)
			h.start()
			h.alike("", script...)
		})
	}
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
	h.alike("-c app.most=1", insert("a"), "BEGIN", insert("b"), "DELETE FROM keys WHERE k = 'a'", "COMMIT")
	// The last database transaction's triggers run at the vote, so that is what must fail.
	for _, script := range [][]string{{insert("a"), "SET LOCAL app.most = 1; " + insert("b")}, {"BEGIN", "SET LOCAL app.most = 1", insert("a"), insert("b"), "COMMIT"}} {
		for _, rest := range [][]string{nil, {"SELECT 1"}} {
			var got string
			err := h.exec(statements(&got, append(script, rest...)...))
			if keys := h.value(`SELECT count(*) FROM keys WHERE k = 'b'`); keys != "0" || !errors.Is(err, keelwright.ErrAborted) && !strings.Contains(got, "P0001") {
				t.Errorf("%q and %q gave %s, and Exec = %v", script, rest, got, err)
			}
			must(h.db.Exec(`DELETE FROM keys`))
		}
	}
}

func TestAPoolForTheNewPrimaryCanJoinAfterAFailover(t *testing.T) {
	fewAtOnce(t)
	pair := must(localdb.NewPair(localdb.Postgres))
	h := hostedOn(t, pair.Primary, pair)
	h.start()
	h.alike("", insert("a"))
	h.check(pair.FailOver())
	h.between.Redirect(pair.Standby.Address)
	h.eventually("a pool for the new primary can join", func() bool {
		_, err := h.runFrom(pair.Standby.DSN(""), insert("c"))
		return err == nil
	})
}
