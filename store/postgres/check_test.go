package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestTablesFromADumpOfTheSchemaOpen(t *testing.T) {
	dialect.AsService().TablesFromADumpOfTheSchemaOpen(t)
}

func TestCheckAndOpenNameAllThatIsMissingAtOnce(t *testing.T) {
	db, ctx := dialect.AsService().Apart(t).Database(t), t.Context()
	want := func(says ...string) (checked error) {
		t.Helper()
		checked = postgres.Check(ctx, db.DSN)
		_, opened := dialect.Open(ctx, db.DSN)
		for _, fix := range says {
			if !strings.Contains(fmt.Sprint(checked), fix) || !strings.Contains(fmt.Sprint(opened), fix) {
				t.Errorf("Check = %v, and Open = %v, want both to say %q", checked, opened, fix)
			}
		}
		return checked
	}
	sqltest.Check(t, postgres.Check(ctx, db.DSN))
	if db.Number(`SELECT count(*) FROM pg_tables WHERE tablename LIKE 'keelwright%'`) > 0 {
		t.Error("Check made tables")
	}
	db.Do(`REVOKE CREATE ON SCHEMA ` + db.Name() + ` FROM ` + localdb.ServiceUser)
	db.Restart("max_prepared_transactions=0", "fsync=off", "synchronous_standby_names=*")
	want("max_prepared_transactions", "fsync", "GRANT CREATE ON SCHEMA", "keelwright_standby")

	db.Restart()
	db.Do(postgres.Schema, `REVOKE DELETE, UPDATE ON keelwright_fence, keelwright_claim FROM `+localdb.ServiceUser)
	_, grants, _ := strings.Cut(fmt.Sprint(want("keelwright_fence", "keelwright_claim", "GRANT UPDATE, DELETE ON")), "\n")
	db.Do(grants)
	sqltest.Check(t, postgres.Check(ctx, db.DSN))
	db.Store()
}
