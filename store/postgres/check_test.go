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

	// Blank tables need their first rows.
	db.Do(`TRUNCATE keelwright_format, keelwright_clock`, `REVOKE INSERT ON keelwright_format, keelwright_clock FROM `+localdb.ServiceUser)
	_, grants, _ = strings.Cut(fmt.Sprint(want("keelwright_format", "keelwright_clock", "GRANT INSERT ON")), "\n")
	db.Do(grants)
	sqltest.Check(t, postgres.Check(ctx, db.DSN))
	db.Store()
}

func TestAStoreIsRefusedIfADumpLeftOutATablesRows(t *testing.T) {
	dialect.AsService().AStoreIsRefusedIfADumpLeftOutATablesRows(t,
		"keelwright_claim", "keelwright_fence", "keelwright_register")
}

func TestAStoreIsRefusedIfOneTableIsFromAnOlderDump(t *testing.T) {
	dialect.AsService().AStoreIsRefusedIfOneTableIsFromAnOlderDump(t,
		"keelwright_claim", "keelwright_fence", "keelwright_register")
}

func TestAReadOnlyRoleFailsTheCheck(t *testing.T) {
	db := dialect.AsService().Apart(t).Database(t)
	db.Store()
	sqltest.Check(t, postgres.Check(t.Context(), db.DSN))
	db.Do(`ALTER ROLE ` + localdb.ServiceUser + ` SET default_transaction_read_only = on`)
	if err := postgres.Check(t.Context(), db.DSN); err == nil || !strings.Contains(err.Error(), "read-only") {
		t.Errorf("Check = %v", err)
	}
}
