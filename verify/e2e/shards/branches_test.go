package shards

import (
	"context"
	"database/sql"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

type embeddedBranch struct {
	*embedded.DB
	dir string
}

func newEmbedded(t *testing.T) branch { return openEmbedded(t, t.TempDir()) }

func openEmbedded(t *testing.T, dir string) embeddedBranch {
	db := must(embedded.Open(dir, func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if err := tx.Add(string(req.Payload), 1); err != nil {
			return err
		}
		return req.SetResult(req.Payload)
	}, embedded.WithShardKey(customerOf)))
	t.Cleanup(func() { check(db.Close()) })
	return embeddedBranch{db, dir}
}

func (e embeddedBranch) open() keelwright.Store { return e.DB }

func (e embeddedBranch) rows() map[string]int {
	rows := map[string]int{}
	for _, name := range []string{service, service + ".shard-1", service + ".shard-2"} {
		for key, err := range e.Keys(name) {
			check(err)
			rows[key] = int(must(e.Count(name, key)))
		}
	}
	return rows
}

const postgresSchema = `
CREATE TABLE deposits (name text PRIMARY KEY, slot int NOT NULL, n int NOT NULL);
CREATE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS $$SELECT ARRAY['notes']$$;
CREATE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot';
CREATE FUNCTION keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql STABLE AS
	'SELECT name, to_jsonb(d) FROM deposits d WHERE slot BETWEEN first AND last';
CREATE FUNCTION keelwright_write_row(key text, data jsonb) RETURNS void LANGUAGE sql AS
	'INSERT INTO deposits SELECT * FROM jsonb_populate_record(NULL::deposits, data)';
CREATE FUNCTION keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS
	'DELETE FROM deposits WHERE slot BETWEEN first AND last'`

type sqlBranch struct {
	t      *testing.T
	kind   localdb.Kind
	dsn    string
	db     *sql.DB
	server *localdb.Server
	extra  []mysql.Option
}

// onServer gives each shard a database of its own, on one server.
func onServer(kind localdb.Kind) func(*testing.T) branch {
	var server *localdb.Server
	databases := 0
	return func(t *testing.T) branch {
		if server == nil {
			notrun.SkipIf(t, localdb.Installed(kind))
			server = must(localdb.New(kind))
			t.Cleanup(func() { check(server.CloseOrKeep(t.Failed())) })
		}
		databases++
		name := fmt.Sprint("shard", databases)
		check(server.Create(name))
		b := sqlBranch{t, kind, server.DSN(name), must(server.Open(name)), server, nil}
		t.Cleanup(func() { check(b.db.Close()) })
		if kind == localdb.Postgres {
			must(b.db.Exec(postgresSchema))
		} else {
			must(b.db.Exec(`CREATE TABLE deposits (name VARBINARY(64) PRIMARY KEY, slot INT NOT NULL, n INT NOT NULL, KEY (slot))`))
		}
		return b
	}
}

func (b sqlBranch) insert(deposit string) string {
	insert := fmt.Sprintf(`INSERT INTO deposits (name, slot, n) VALUES ('%s', %d, 1) `, deposit, keelwright.Slot(customerOf(deposit)))
	if b.kind == localdb.Postgres {
		return insert + `ON CONFLICT (name) DO UPDATE SET n = deposits.n + 1`
	}
	return insert + `ON DUPLICATE KEY UPDATE n = n + 1`
}

func (b sqlBranch) open() keelwright.Store {
	if b.kind == localdb.Postgres {
		store := must(postgres.Open(b.t.Context(), b.dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			if err := judge(string(req.Payload)); err != nil {
				return err
			} else if _, err := tx.Exec(ctx, b.insert(string(req.Payload))); err != nil {
				return err
			}
			return req.SetResult(req.Payload)
		}))
		b.t.Cleanup(func() { check(store.Close()) })
		return store
	}
	store := must(mysql.Open(b.t.Context(), b.dsn, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		if _, err := tx.ExecContext(ctx, b.insert(string(req.Payload))); err != nil {
			return err
		}
		return req.SetResult(req.Payload)
	}, append([]mysql.Option{
		mysql.WithSlotCopier(copier{}), mysql.WithShardedTable("deposits", "slot"), mysql.WithLocalTables("notes"),
	}, b.extra...)...))
	b.t.Cleanup(func() { check(store.Close()) })
	return store
}

func (b sqlBranch) rows() map[string]int {
	found, rows := map[string]int{}, must(b.db.Query(`SELECT name, n FROM deposits`))
	for rows.Next() {
		var name string
		var n int
		check(rows.Scan(&name, &n))
		found[name] = n
	}
	check(rows.Err())
	return found
}

type copier struct{}

func (copier) ReadSlots(ctx context.Context, tx mysql.Tx, first, last int, from string, limit int) (found []mysql.SlotRow, _ error) {
	rows, err := tx.QueryContext(ctx, `SELECT name, n FROM deposits FORCE INDEX (slot) WHERE slot BETWEEN ? AND ? AND name >= ? ORDER BY name LIMIT ?`, first, last, from, limit)
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		var row mysql.SlotRow
		if err := rows.Scan(&row.Key, &row.Value); err != nil {
			return nil, err
		}
		found = append(found, row)
	}
	return found, rows.Err()
}

func (copier) WriteRow(ctx context.Context, tx mysql.Tx, row mysql.SlotRow) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO deposits (name, slot, n) VALUES (?, ?, ?)`, row.Key, keelwright.Slot(customerOf(string(row.Key))), string(row.Value))
	return err
}

func (copier) DeleteSlots(ctx context.Context, tx mysql.Tx, first, last int) error {
	_, err := tx.ExecContext(ctx, `DELETE FROM deposits WHERE slot BETWEEN ? AND ?`, first, last)
	return err
}
