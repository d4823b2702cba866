package shards

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/postgres"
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
	pool := b.poolAt(1)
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

// Work goes on adding events meanwhile, and a service that restarts opens its outbox again.
func TestEventsAreRelayedBesideATableThatCannotBeGuarded(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		second, stray := b.branches[1].(sqlBranch), customerIn(false)+"/stray"
		pool := b.stores[1].(interface {
			DB(*keelwright.Service) *sql.DB
		}).DB(b.served[1])
		defer pool.Close()
		pool.SetMaxOpenConns(1)
		ctx, stop := context.WithCancel(b.ctx())
		defer stop()
		check(must(outbox.Open(ctx, pool)).Add(ctx, second.db, outbox.Event{Topic: "deposits"}))
		second.remake(stray)

		events, err := outbox.Open(ctx, pool)
		if err != nil {
			t.Fatal(err)
		}
		var published atomic.Bool
		events.Relay(ctx, func(context.Context, outbox.Event) error { published.Store(true); stop(); return nil })
		if !published.Load() {
			t.Error("the event was not published")
		}
		_, err = pool.ExecContext(keelwright.Outside(b.ctx()), second.insert(customerAt(shard.Slots)+"/own"))
		b.wantError(err, stray) // on the connection that the relay has given back
	})
}

func (b *bank) poolAt(n int) *sql.DB {
	pool := b.stores[n].(interface {
		DB(*keelwright.Service) *sql.DB
	}).DB(b.served[n])
	b.Cleanup(func() { check(pool.Close()) })
	return pool
}

// Before the move, the same pool has found that there was nothing to guard.
func TestATableThatIsNewAtAFirstShardTakesNoRowOfASlotThatHasLeft(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		first, pool := b.branches[0].(sqlBranch), b.poolAt(0)
		must(pool.ExecContext(keelwright.Outside(b.ctx()), first.insert(customerIn(false)+"/own")))
		b.moveOnce()
		first.remake()
		_, err := pool.ExecContext(keelwright.Outside(b.ctx()), first.insert(customerAt(shard.Slots)+"/stray"))
		b.wantError(err, "belongs to another shard")
	})
}

// The table cannot be guarded, so whatever looks for the guards fails, and names its row.
func TestOnlyTheQueriesOfAReadOnlyTransactionNeedNoGuard(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		second, pool, stray := b.branches[1].(sqlBranch), b.poolAt(1), customerIn(false)+"/stray"
		pool.SetMaxOpenConns(1)
		second.remake(stray)
		const query = `SELECT COUNT(*) FROM deposits`
		ctx := keelwright.Outside(b.ctx())
		for _, next := range []string{"", `COMMIT`, query + `; COMMIT`} {
			tx := must(pool.BeginTx(ctx, &sql.TxOptions{ReadOnly: true}))
			must(tx.ExecContext(ctx, query))
			if next != "" {
				_, err := tx.ExecContext(ctx, next)
				b.wantError(err, stray)
			}
			check(tx.Commit())
			_, err := pool.ExecContext(ctx, query) // which might call a function that writes
			b.wantError(err, stray)
		}
		_, err := pool.BeginTx(ctx, nil)
		b.wantError(err, stray)
	})
}

// awaitGuardAs runs the statement that a library runs before each ordinary use, under a role that may read some tables.
func (b *bank) awaitGuardAs(n int, tables string) error {
	db, schema, role := b.branches[n].(sqlBranch).db, "", ""
	check(db.QueryRow(`SELECT current_schema()`).Scan(&schema))
	must(db.Exec(`CREATE ROLE tenant; GRANT USAGE ON SCHEMA ` + schema + ` TO tenant;
		GRANT SELECT ON ` + tables + ` TO tenant`))
	tx := must(db.Begin())
	defer tx.Rollback()
	must(tx.Exec(`SET LOCAL ROLE tenant`))
	if _, err := tx.Exec(b.stores[n].(*postgres.Store).AwaitGuardStatement()); err != nil {
		return err
	}
	if check(tx.QueryRow(`SELECT current_user`).Scan(&role)); role != "tenant" {
		return errors.New("the session was left with the role " + role)
	}
	return nil
}

// The control is a role that may read the store's tables.
func TestARoleWithoutTheStoresTablesMayUseAFirstShardBeforeItsFirstMove(t *testing.T) {
	grants := map[string]string{"control": "deposits, keelwright_claim", "only its own table": "deposits"}
	for name, tables := range grants {
		t.Run(name, func(t *testing.T) {
			if err := newBank(t, onServer(localdb.Postgres)).split(1).awaitGuardAs(0, tables); err != nil {
				t.Error(err)
			}
		})
	}
}

// The table has another shard's row, so the guard never comes.
func TestARoleWithoutTheStoresTablesWaitsForAGuardAfterAMove(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	b.moveOnce()
	b.branches[1].(sqlBranch).remake(customerIn(false) + "/stray")
	b.wantError(b.awaitGuardAs(1, "deposits"), "has not guarded its table deposits")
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
