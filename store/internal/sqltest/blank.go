package sqltest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// TablesFromADumpOfTheSchemaOpen empties a used store's tables, which leaves what such a dump would. The control is a
// store that has lost only its version.
func (d *Dialect) TablesFromADumpOfTheSchemaOpen(t *testing.T) {
	db, ctx, req := d.Database(t), t.Context(), Request(1, "k")
	use := func(fresh uint64) {
		t.Helper()
		store, err := d.Open(ctx, db.DSN)
		Check(t, err)
		defer store.Close()
		if identity, err := store.Identity(ctx, fresh); identity != fresh {
			t.Fatalf("the store's identity is %d, and not the new one: %v", identity, err)
		}
		Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part), store.(keelwright.WorkStore).ExpireClaims(ctx, time.Hour)))
		db.WantTotal(1)
	}
	use(7)
	db.Do(`TRUNCATE keelwright_format`)
	if _, err := d.Open(ctx, db.DSN); !strings.Contains(fmt.Sprint(err), "from one backup") {
		t.Fatalf("Open = %v, want a refusal that says what to do", err)
	}
	rows, err := db.Query(`SELECT table_name FROM information_schema.tables
		WHERE table_schema = '` + db.name + `' AND table_type = 'BASE TABLE' AND table_name <> 'keelwright_standby'`)
	Check(t, err)
	var statements []string
	for table := ""; rows.Next(); statements = append(statements, `TRUNCATE `+table) {
		Check(t, rows.Scan(&table))
	}
	Check(t, rows.Err())
	db.Do(statements...)
	use(8)
}

// AStoreIsRefusedIfADumpLeftOutATablesRows empties one table of a store that has taken a key, while no service runs. It
// takes the tables whose rows matter. The control loses none.
func (d *Dialect) AStoreIsRefusedIfADumpLeftOutATablesRows(t *testing.T, tables ...string) {
	for _, table := range append(tables, "control") {
		t.Run(table, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cluster, db := keelwrighttest.New(t), d.Database(t)
			profile := cluster.ServiceProfile("vessel")
			book := func() error {
				store, err := d.Open(ctx, db.DSN)
				Check(t, err)
				defer store.Close()
				service, err := keelwright.Start(ctx, profile, store)
				if err != nil {
					return err
				}
				defer service.Close()
				ctx, stop := context.WithCancelCause(ctx)
				defer stop(nil)
				go func() { stop(service.Wait()) }()
				for ctx.Err() == nil {
					ops := []keelwright.Op{{Service: "vessel"}}
					if _, err := cluster.Client().Exec(ctx, ops, keelwright.Key("vessel", "order-1"), keelwright.ReadYourWrites()); err == nil {
						return nil
					}
				}
				return context.Cause(ctx)
			}
			Check(t, book())
			if table == "control" {
				Check(t, book())
				db.WantTotal(1)
				return
			}
			db.Do(`DELETE FROM ` + table)
			err := book()
			db.WantTotal(1)
			_, acceptance, named := strings.Cut(fmt.Sprint(err), "you accept that, run ")
			if !errors.Is(err, keelwright.ErrWrongStore) || !named || !strings.Contains(err.Error(), table) {
				t.Fatalf("the service ended with %v, want a refusal that names the table", err)
			}
			db.Do(acceptance)
			store, err := d.Open(ctx, db.DSN)
			Check(t, err)
			defer store.Close()
			for range 2 { // the first gives the table its witness again
				_, err = store.Identity(ctx, 1)
				Check(t, err)
			}
		})
	}
}

// AStoreIsRefusedIfOneTableIsFromAnOlderDump puts one table back as it was before a routine check. The control puts it back as it is.
func (d *Dialect) AStoreIsRefusedIfOneTableIsFromAnOlderDump(t *testing.T, tables ...string) {
	db, ctx := d.Database(t), t.Context()
	serve := func() error { // two replicas start, and make their routine checks
		var replicas [2]<-chan error
		for i := range replicas {
			store, err := d.Open(ctx, db.DSN)
			Check(t, err)
			defer store.Close()
			replicas[i] = Go(func() (err error) {
				for n := 0; n < 4 && err == nil; n++ {
					_, err = store.Identity(ctx, 7)
				}
				return err
			})
		}
		return errors.Join(<-replicas[0], <-replicas[1])
	}
	Check(t, serve())
	for _, table := range append(tables, "keelwright_floor") {
		dump := func() { db.Do(`DROP TABLE IF EXISTS dump`, `CREATE TABLE dump AS SELECT * FROM `+table) }
		load := func() { db.Do(`DELETE FROM `+table, `INSERT INTO `+table+` SELECT * FROM dump`) }
		dump()
		load()
		Check(t, serve())
		var err error
		Eventually(t, table+" is refused", func() bool { // a check gives way to any lock, and so may raise nothing
			load()
			err = serve()
			return err != nil
		})
		_, acceptance, named := strings.Cut(err.Error(), "you accept that, run ")
		if !errors.Is(err, keelwright.ErrWrongStore) || !named || !strings.Contains(err.Error(), table+" are from an earlier time") {
			t.Fatalf("with an older %s, the store gave %v", table, err)
		}
		acceptance, _, _ = strings.Cut(acceptance, "\n")
		db.Do(acceptance)
		Check(t, serve())
	}
}
