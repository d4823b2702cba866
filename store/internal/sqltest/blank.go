package sqltest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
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
