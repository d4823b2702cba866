package shards

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/mysql"
)

// withTheExample gives two PostgreSQL shards the guide's schema, and then some more.
func withTheExample(t *testing.T, more string) (b *bank, source, target *sql.DB) {
	b = newBank(t, onServer(localdb.Postgres)).split(2)
	for _, branch := range b.branches {
		must(branch.(sqlBranch).db.Exec(`DROP FUNCTION keelwright_slot, keelwright_read_slots, keelwright_write_row,
			keelwright_delete_slots, keelwright_local_tables; DROP TABLE deposits;` +
			string(must(os.ReadFile("../../../examples/shards/schema.sql"))) + more))
	}
	return b, b.branches[0].(sqlBranch).db, b.branches[1].(sqlBranch).db
}

// Each is a type and a value that is easily changed on the way.
var postgresValues = [][2]string{
	{"jsonb", "null"}, {"json", `{"net":30,"cap":1e3}`}, {"int[]", "[0:1]={10,20}"}, {"float8", "-0"}, {"float8", "0.30000000000000004"}, {"real", "NaN"},
	{"numeric", "1.500"}, {"money", "1.05"}, {"text", ""}, {"text", `(",\ü)`}, {"char(4)", "a"}, {"bytea", `\x00ff`}, {"bool", "t"}, {"bit varying", "001"},
	{"timestamptz", "2020-01-02 03:04:05.678+09"}, {"timestamp", "infinity"}, {"date", "0044-03-15 BC"}, {"timetz", "01:02+03"}, {"interval", "-1 day +2 hours"},
	{"uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}, {"inet", "::1/64"}, {"macaddr", "08:00:2b:01:02:03"}, {"point", "(0.1,2)"}, {"polygon", "((0,0),(1,1),(2,0))"},
	{"tsvector", "a:1B"}, {"tstzrange", "[2020-01-01,)"}, {"int4multirange", "{[1,3),[5,7)}"}, {"text[]", `{NULL,"NULL"}`}, {"jsonpath", "$.a"}, {"pg_lsn", "1/2"},
}

func TestPostgresValuesMoveUnchangedOrNotAtAll(t *testing.T) {
	var columns, values string
	for i, v := range postgresValues {
		columns, values = columns+fmt.Sprintf("ALTER TABLE accounts ADD c%d %s;", i, v[0]), values+", '"+v[1]+"'"
	}
	b, source, target := withTheExample(t, columns)
	must(source.Exec(`INSERT INTO accounts VALUES ('` + customerAt(shard.Slots) + `', 0` + values + `)`))
	text := func(db *sql.DB) (all string) {
		check(db.QueryRow(`SELECT coalesce(string_agg(a::text, ''), '') FROM accounts a`).Scan(&all))
		return all
	}
	original := text(source)

	// These read back as they were given, and yet lose what JSON cannot say.
	for _, db := range []*sql.DB{source, target} {
		must(db.Exec(`ALTER FUNCTION keelwright_read_slots RENAME TO good_read; ALTER FUNCTION keelwright_write_row RENAME TO good_write;
			CREATE FUNCTION keelwright_read_slots(int, int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql AS 'SELECT customer, to_jsonb(a) FROM accounts a';
			CREATE FUNCTION keelwright_write_row(text, jsonb) RETURNS void LANGUAGE sql AS 'INSERT INTO accounts SELECT * FROM jsonb_populate_record(NULL::accounts, $2)'`))
	}
	b.wantError(b.mover().Spread(b.ctx(), 2), `its copy of the table "accounts" differs`)
	if got := text(source); got != original {
		t.Fatalf("the source had %s, and now has %s", original, got)
	}

	for _, db := range []*sql.DB{source, target} {
		must(db.Exec(`DROP FUNCTION keelwright_read_slots, keelwright_write_row;
			ALTER FUNCTION good_read RENAME TO keelwright_read_slots; ALTER FUNCTION good_write RENAME TO keelwright_write_row`))
	}
	first := b.branches[0].(sqlBranch)
	first.dsn += "&extra_float_digits=0&timezone=Asia/Tokyo&datestyle=German&intervalstyle=sql_standard&bytea_output=escape"
	b.branches[0] = first
	b.restart(0)
	b.moveOnce()
	check(b.mover().Repair(b.ctx(), 2))
	if left, got := text(source), text(target); left != "" || got != original {
		t.Errorf("the source had %s, and now has %q. The target has %s", original, left, got)
	}
}

func TestAMoveDeletesNothingFromATableThatIsNotSharded(t *testing.T) {
	b, source, _ := withTheExample(t, `CREATE TABLE notes (customer text);
		CREATE OR REPLACE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS $$SELECT ARRAY['notes']$$;
		CREATE RULE too AS ON DELETE TO accounts DO ALSO DELETE FROM notes WHERE customer = OLD.customer`)
	must(source.Exec(`WITH a AS (INSERT INTO accounts VALUES ($1, 0)) INSERT INTO notes VALUES ($1)`, customerAt(shard.Slots)))
	b.wantError(b.mover().Spread(b.ctx(), 2), "would remove 2 rows, and the sharded tables have 1")
	check(source.QueryRow(`SELECT customer FROM notes`).Scan(new(string)))
}

// withPartitions gives two PostgreSQL shards a table of deposits whose one partition is called rest.
func withPartitions(t *testing.T) *bank {
	newBranch := onServer(localdb.Postgres)
	return newBank(t, func(t *testing.T) branch {
		b := newBranch(t).(sqlBranch)
		must(b.db.Exec(`DROP TABLE deposits CASCADE;` + strings.NewReplacer("CREATE FUNCTION", "CREATE OR REPLACE FUNCTION",
			"n int NOT NULL);", "n int NOT NULL) PARTITION BY LIST (name); CREATE TABLE rest PARTITION OF deposits DEFAULT;").Replace(postgresSchema)))
		return b
	}).split(2)
}

func TestAPartitionedTableIsGuardedAndMoves(t *testing.T) {
	b := withPartitions(t)
	first, deposit := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/first"
	b.deposit(b.dial("desk"), deposit)
	b.moveOnce()
	check(b.mover().Repair(b.ctx(), 2))
	_, err := first.db.Exec(first.insert(deposit))
	b.wantError(err, "belongs to another shard")
	b.audit(deposit)
}

// The service's functions know only the parent, and so would copy the row without its reason.
func TestATableThatInheritsFromAShardedOneIsComparedAndGuarded(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	for _, branch := range b.branches {
		must(branch.(sqlBranch).db.Exec(`CREATE TABLE noted () INHERITS (deposits); CREATE TABLE disputed (reason text) INHERITS (noted)`))
	}
	first, dispute := b.branches[0].(sqlBranch).db, fmt.Sprintf(`INSERT INTO disputed VALUES ('x', %d, 1, 'late')`, shard.Slots)
	must(first.Exec(dispute))
	b.wantError(b.mover().Spread(b.ctx(), 2), "refused")
	check(first.QueryRow(`DELETE FROM disputed RETURNING reason`).Scan(new(string)))
	b.moveOnce()
	_, err := first.Exec(dispute)
	b.wantError(err, "belongs to another shard")
}

func TestAnHeirWithItsParentsNameIsNotTakenForIt(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	must(b.branches[0].(sqlBranch).db.Exec(fmt.Sprintf(`CREATE SCHEMA archive; CREATE TABLE archive.deposits () INHERITS (deposits);
		INSERT INTO archive.deposits VALUES ('x', %d, 1)`, shard.Slots)))
	b.wantError(b.mover().Spread(b.ctx(), 2), "differs from the original")
}

func TestAMoveStopsAndNamesARowThatIsTooLarge(t *testing.T) {
	b, source, _ := withTheExample(t, `ALTER TABLE accounts ADD scan text`)
	customer := customerAt(shard.Slots)
	must(source.Exec(`INSERT INTO accounts VALUES ($1, 0, repeat('x', 9000000))`, customer))
	b.wantError(b.mover().Spread(b.ctx(), 2), `the row "account `+customer+`"`)
	must(source.Exec(`UPDATE accounts SET scan = ''`)) // which needs the slot to be open again
	b.moveOnce()
}

var mysqlValues = [][2]string{
	{"FLOAT", "1.0000001"}, {"DOUBLE", "0.30000000000000004e0"}, {"DECIMAL(30,3)", "1.5"}, {"BIGINT UNSIGNED", "18446744073709551615"}, {"BIT(9)", "257"},
	{"CHAR(4) CHARACTER SET latin1", "'ü'"}, {"TEXT", "'a '"}, {"BLOB", "X'00ff'"}, {"ENUM('a','b')", "'b'"}, {"SET('a','b')", "'a,b'"}, {"JSON", `'{"a": null}'`},
	{"DATE", "'2020-01-02'"}, {"TIME(6)", "'-01:02:03.000004'"}, {"DATETIME(6)", "'2020-01-02 03:04:05.000006'"}, {"TIMESTAMP(6) NULL", "FROM_UNIXTIME(1000000.5)"},
	{"YEAR", "2020"}, {"GEOMETRY", "POINT(0.1, 2)"}, {"INT", "NULL"},
}

// A sampleCopier also gives each deposit a row of samples, which has these values whatever the source has.
type sampleCopier struct {
	copier
	values string
}

func (c sampleCopier) WriteRow(ctx context.Context, tx mysql.Tx, row mysql.SlotRow) error {
	if _, err := tx.ExecContext(ctx, `INSERT INTO samples VALUES (1024`+c.values+`)`); err != nil {
		return err
	}
	return c.copier.WriteRow(ctx, tx, row)
}

func (c sampleCopier) DeleteSlots(ctx context.Context, tx mysql.Tx, first, last int) error {
	if _, err := tx.ExecContext(ctx, `DELETE FROM samples WHERE slot BETWEEN ? AND ?`, first, last); err != nil {
		return err
	}
	return c.copier.DeleteSlots(ctx, tx, first, last)
}

func TestMySQLValuesMoveUnchangedOrNotAtAll(t *testing.T) {
	t.Parallel()
	var columns, values string
	for i, v := range mysqlValues {
		columns, values = columns+fmt.Sprintf(", c%d %s", i, v[0]), values+", "+v[1]
	}
	for _, kind := range []localdb.Kind{localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			copying := func(b branch, values string) branch {
				with := b.(sqlBranch)
				with.extra = []mysql.Option{mysql.WithSlotCopier(sampleCopier{values: values}), mysql.WithShardedTable("samples", "slot")}
				return with
			}
			newBranch := onServer(kind)
			b := newBank(t, func(t *testing.T) branch {
				b := newBranch(t)
				must(b.(sqlBranch).db.Exec(`CREATE TABLE samples (slot INT PRIMARY KEY` + columns + `)`))
				return copying(b, strings.Replace(values, "1.0000001", "1", 1)) // which is how the server prints that
			}).split(2)
			source, deposit := b.branches[0].(sqlBranch).db, customerAt(shard.Slots)+"/first"
			b.deposit(b.dial("desk"), deposit)
			must(source.Exec(`INSERT INTO samples VALUES (1024` + values + `)`))
			b.wantError(b.mover().Spread(b.ctx(), 2), `its copy of the table "samples" differs`)

			b.branches[1] = copying(b.branches[1], values)
			b.restart(1)
			must(source.Exec(`CREATE TABLE notes (slot INT PRIMARY KEY, FOREIGN KEY (slot) REFERENCES samples (slot) ON DELETE CASCADE)`))
			must(source.Exec(`INSERT INTO notes VALUES (1024)`))
			b.wantError(b.mover().Spread(b.ctx(), 2), `a row of "notes" refers`)

			must(source.Exec(`DROP TABLE notes`))
			b.moveOnce()
			check(b.mover().Repair(b.ctx(), 2))
			b.audit(deposit)
		})
	}
}

func TestASlotDoesNotMoveFromUnderARowThatRefersToIt(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		column, action := "VARBINARY(64)", "CASCADE" // which MariaDB and MySQL do not count
		if kind == localdb.Postgres {
			column, action = "text", "SET NULL"
		}
		for _, branch := range b.branches {
			must(branch.(sqlBranch).db.Exec(`ALTER TABLE deposits ADD parent ` + column + `, ADD FOREIGN KEY (parent) REFERENCES deposits (name) ON DELETE ` + action))
		}
		first, parent, child := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/parent", customerIn(false)+"/child"
		for _, statement := range []string{first.insert(parent), first.insert(child), `UPDATE deposits SET parent = '` + parent + `' WHERE name = '` + child + `'`} {
			must(first.db.Exec(statement))
		}
		b.wantError(b.mover().Spread(b.ctx(), 2), `a row of "deposits" refers`)
		check(b.mover().Repair(b.ctx(), 2))
		b.audit(parent, child)
	})
}

func TestAMoveKeepsAReferenceThatCommitsWhileItWaits(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		countWaits := `SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'`
		if kind == localdb.Postgres {
			countWaits = `SELECT '', count(*) FROM pg_locks WHERE NOT granted`
		}
		for _, branch := range b.branches { // InnoDB locks only the index that a key refers to
			must(branch.(sqlBranch).db.Exec(`ALTER TABLE deposits ADD UNIQUE (n)`))
		}
		first := b.branches[0].(sqlBranch)
		must(first.db.Exec(`CREATE TABLE notes (id INT PRIMARY KEY, n INT, FOREIGN KEY (n) REFERENCES deposits (n) ON DELETE SET NULL)`))
		must(first.db.Exec(first.insert(customerAt(shard.Slots-1) + "/noted")))
		b.moveOnce() // which adds the guards
		check(b.mover().Repair(b.ctx(), 2))

		noting := must(first.db.Begin())
		defer noting.Rollback()
		must(noting.Exec(`INSERT INTO notes VALUES (1, 1)`))
		var retries atomic.Bool // the move may wait in the database, or try again
		spread, m := make(chan error, 1), b.mover()
		m.Report = func(format string, _ ...any) { retries.CompareAndSwap(false, strings.HasPrefix(format, "waiting")) }
		go func() { spread <- m.Spread(b.ctx(), 2) }()
		for waits := 0; waits == 0 && !retries.Load() && len(spread) == 0; time.Sleep(time.Millisecond) {
			check(first.db.QueryRow(countWaits).Scan(new(string), &waits))
		}
		check(noting.Commit())
		b.wantError(<-spread, `a row of "notes" refers`)
		if err := first.db.QueryRow(`SELECT n FROM notes`).Scan(new(int)); err != nil {
			t.Errorf("the note has lost its reference: %v", err)
		}
	})
}

func TestAMoveFindsAForeignKeyToAPartition(t *testing.T) {
	b := withPartitions(t)
	first, deposit := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/noted"
	must(first.db.Exec(first.insert(deposit) + `; CREATE TABLE notes (name text REFERENCES rest ON DELETE SET NULL); INSERT INTO notes SELECT name FROM deposits`))
	b.wantError(b.mover().Spread(b.ctx(), 2), `a row of "notes" refers`)

	must(first.db.Exec(`DELETE FROM notes`))
	b.moveOnce()
}

func TestAMoveFindsAForeignKeyFromAnotherDatabase(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			b := newBank(t, onServer(kind)).split(2)
			first := b.branches[0].(sqlBranch)
			must(first.db.Exec(first.insert(customerAt(shard.Slots) + "/noted")))
			must(first.db.Exec(`CREATE DATABASE crm`)) // whose table has a sharded one's name and slot, and yet stays
			must(first.db.Exec(`CREATE TABLE crm.deposits (name VARBINARY(64) PRIMARY KEY, slot INT, FOREIGN KEY (name) REFERENCES shard1.deposits (name) ON DELETE CASCADE)`))
			must(first.db.Exec(`INSERT INTO crm.deposits SELECT name, slot FROM deposits`))
			b.wantError(b.mover().Spread(b.ctx(), 2), `a row of "crm.deposits" refers`)

			must(first.db.Exec(`DELETE FROM crm.deposits`))
			b.moveOnce()
		})
	}
}

func TestLeftoversThatOutlastALeaseAreDeletedInSmallerBatches(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	must(b.branches[0].(sqlBranch).db.Exec(`CREATE OR REPLACE FUNCTION keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS
		'SELECT pg_sleep(6) WHERE first <= 1022 AND last >= 1023'`)) // which the second move takes together
	check(b.mover().Spread(b.ctx(), 2))
}

func TestTheGuidesColumnHasEachKeysSlot(t *testing.T) {
	t.Parallel()
	alter := regexp.MustCompile(`ALTER TABLE accounts .*;`).Find(must(os.ReadFile("../../../docs/guides/shards.md")))
	for _, kind := range []localdb.Kind{localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			db := onServer(kind)(t).(sqlBranch).db
			must(db.Exec(`CREATE TABLE accounts (customer VARCHAR(64) CHARACTER SET utf8mb4 PRIMARY KEY)`))
			must(db.Exec(string(alter)))
			for _, customer := range []string{customerAt(1), customerAt(shard.Slots), "müller"} {
				var slot int
				must(db.Exec(`INSERT INTO accounts (customer) VALUES (?)`, customer))
				if check(db.QueryRow(`SELECT slot FROM accounts WHERE customer = ?`, customer).Scan(&slot)); slot != int(shard.Of(customer)) {
					t.Errorf("%s has the slot %d, and should have %d", customer, slot, shard.Of(customer))
				}
			}
		})
	}
}

// A sequence counts how often the data of a row is made. The function that raises it is called stable, so that
// PostgreSQL treats it as it would the guide's conversion.
func TestAMoveOfWideRowsMakesEachOnlyAFewTimes(t *testing.T) {
	const rows = 40
	b, source, target := withTheExample(t, `ALTER TABLE accounts ADD notes text; CREATE SEQUENCE made;
		CREATE FUNCTION counted(data text) RETURNS jsonb LANGUAGE plpgsql STABLE
			AS 'BEGIN PERFORM nextval(''made''); RETURN to_jsonb(data); END';
		CREATE OR REPLACE FUNCTION keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb)
			LANGUAGE sql STABLE AS $$ SELECT 'account ' || customer, counted((a.*)::text) FROM accounts a
			WHERE slot_of(customer) BETWEEN first AND last $$`)
	must(source.Exec(`INSERT INTO accounts SELECT i::text, 0, repeat('x', 140000) FROM generate_series(1, 100000) i
		WHERE slot_of(i::text) = $1 LIMIT $2`, shard.Slots, rows))
	check(b.mover().Spread(b.ctx(), 2))
	var moved, made int
	check(target.QueryRow(`SELECT count(*) FROM accounts WHERE length(notes) = 140000`).Scan(&moved))
	check(source.QueryRow(`SELECT last_value FROM made`).Scan(&made))
	if t.Log(made); moved != rows || made > 10*rows { // a few times what it takes, since a slow page is tried again
		t.Errorf("%d of %d rows moved, and they were made %d times", moved, rows, made)
	}
}
