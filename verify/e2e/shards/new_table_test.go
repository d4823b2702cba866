package shards

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/outbox"
)

// remake is a migration that makes the table of deposits anew, with some rows already in it.
func (b sqlBranch) remake(deposits ...string) {
	statements := []string{`CREATE TABLE remade LIKE deposits`}
	if b.kind == localdb.Postgres {
		statements = []string{`CREATE TABLE remade (LIKE deposits INCLUDING ALL)`}
	}
	for _, deposit := range deposits {
		insert, _, _ := strings.Cut(b.insert(deposit), " ON ")
		statements = append(statements, strings.Replace(insert, "deposits", "remade", 1))
	}
	if b.kind == localdb.Postgres {
		statements = append(statements, `DROP TABLE deposits CASCADE; ALTER TABLE remade RENAME TO deposits;
			CREATE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot'`)
	} else {
		statements = append(statements, `RENAME TABLE deposits TO former, remade TO deposits`, `DROP TABLE former`)
	}
	for _, statement := range statements {
		must(b.db.Exec(statement))
	}
}

// writers returns each way in which Keelwright writes a deposit at the second shard, once that has the last slot.
func (b *bank) writers() map[string]func(deposit string) error {
	c, ours, second := b.dial("desk"), customerAt(shard.Slots), b.branches[1].(sqlBranch)
	pool := b.stores[1].(interface {
		DB(*keelwright.Service) *sql.DB
	}).DB(b.served[1])
	b.Cleanup(func() { check(pool.Close()) })
	return map[string]func(string) error{
		"a payload": func(deposit string) error {
			ops := []keelwright.Op{{Service: service, By: ours, Payload: []byte(deposit)}}
			_, err := patiently(func() (keelwright.Result, error) { return c.Exec(b.ctx(), ops, keelwright.ReadYourWrites()) })
			return err
		},
		"a step": func(deposit string) error {
			_, err := patiently(func() (keelwright.Result, error) {
				return c.Run(b.ctx(), func(ctx context.Context) error {
					_, err := keelwright.Step(keelwright.By(ctx, ours), service, []byte(deposit))
					return err
				}, keelwright.ReadYourWrites())
			})
			return err
		},
		"an ordinary statement": func(deposit string) error {
			_, err := pool.ExecContext(keelwright.Outside(b.ctx()), second.insert(deposit))
			return err
		},
	}
}

// Each write comes straight after the migration. The control is the shard's own row, which is only delayed.
func TestATableThatIsNewAtAShardTakesNoOtherShardsRow(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		second, own := b.branches[1].(sqlBranch), customerAt(shard.Slots)+"/own"
		for way, write := range b.writers() {
			second.remake()
			b.wantError(write(customerIn(false)+"/stray"), "belongs to another shard")
			second.remake()
			if err, rows := write(own), second.rows(); err != nil || len(rows) != 1 || rows[own] != 1 {
				t.Errorf("%s gave the error %v, and left the rows %v", way, err, rows)
			}
		}
	})
}

func TestATableThatComesWithAnotherShardsRowIsRefusedUntilThatIsGone(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		second, own, stray := b.branches[1].(sqlBranch), customerAt(shard.Slots)+"/own", customerIn(false)+"/stray"
		writers := b.writers()
		second.remake(own, stray)
		for _, write := range writers {
			b.wantError(write(own), stray)
		}
		_, err := second.db.Exec(second.insert(stray + "2"))
		b.wantError(err, "belongs to another shard")

		must(second.db.Exec(`DELETE FROM deposits WHERE name = '` + stray + `'`))
		check(writers["an ordinary statement"](own))
		check(errors.Join(writers["a payload"](own), writers["a step"](own)))
		if rows := second.rows(); len(rows) != 1 || rows[own] != 4 {
			t.Errorf("the shard has the rows %v", rows)
		}
	})
}

// The table that cannot be guarded has another shard's row.
func TestWorkThatWritesNoUnguardedTableGoesOn(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	b.moveOnce()
	must(b.branches[1].(sqlBranch).db.Exec(`CREATE TABLE fees AS SELECT 1 AS slot;
		CREATE FUNCTION keelwright_slot(fees) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot'`))
	check(b.writers()["a payload"](customerAt(shard.Slots) + "/own"))
}

func TestAUserWhoSeesNoTriggersIsGivenNoUnguardedOutbox(t *testing.T) {
	b := newBank(t, onServer(localdb.MySQL)).split(2)
	b.moveOnce()
	second := b.branches[1].(sqlBranch)
	must(second.db.Exec(`CREATE USER relay@localhost`))
	for statement := range strings.SplitSeq(outbox.MariaDBSchema, ";") {
		must(second.db.Exec(statement))
	}
	for _, table := range []string{"keelwright_outbox", "keelwright_relay"} {
		must(second.db.Exec(`GRANT SELECT, INSERT, UPDATE, DELETE ON ` + table + ` TO relay@localhost`))
	}
	db := must(sql.Open("mysql", strings.Replace(second.dsn, "root@", "relay@", 1)))
	defer db.Close()
	_, err := outbox.OpenAs(b.ctx(), db, service)
	b.wantError(err, "needs SELECT on keelwright_claim")
	must(outbox.OpenAs(b.ctx(), second.db, service))
	must(outbox.OpenAs(b.ctx(), db, service))
}
