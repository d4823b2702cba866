package mysql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The server hides a table from a user with no privilege on it, but the grants that the store requires show them all.
func TestAMoveIsRefusedIfTheStoresUserMayNotReadTheOutbox(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	sqltest.Check(t, open(t, db.DSN, count).Close())
	tables, err := sqlwork.ReadRows(ctx, db, `SELECT table_name, '' FROM information_schema.tables WHERE table_schema = DATABASE()`)
	sqltest.Check(t, err)
	tableByTable := func(user string, grants ...string) string {
		dsn := asUser(db, user, grants...)
		db.Do(fmt.Sprintf(`REVOKE SELECT, INSERT, UPDATE, DELETE, CREATE, EXECUTE ON %s.* FROM %s@localhost`, db.Name(), user))
		for _, table := range tables {
			db.Do(fmt.Sprintf(`GRANT ALL ON %s TO %s@localhost`, table.Key, user))
		}
		return dsn
	}
	wantRefusal(t, tableByTable("stranger"), "GRANT REFERENCES", "GRANT TRIGGER")
	store := open(t, tableByTable("clerk", requiredGrants(db)...), count)
	awaitEvents := func() error {
		work, err := store.Begin(ctx, "billing", keelwright.WorkInfo{})
		sqltest.Check(t, err)
		defer work.Discard()
		return work.(shard.Work).Slots().(shard.Outbox).AwaitEvents(ctx)
	}
	sqltest.Check(t, awaitEvents()) // there is no outbox yet
	db.Do(`CREATE TABLE keelwright_outbox (seq INT PRIMARY KEY, id TEXT, event_key TEXT)`)
	if err := awaitEvents(); !strings.Contains(fmt.Sprint(err), "SELECT on keelwright_outbox") {
		t.Errorf("AwaitEvents = %v, want a refusal that names the grant", err)
	}
	db.Do(`GRANT SELECT ON keelwright_outbox TO clerk@localhost`)
	sqltest.Check(t, awaitEvents())
}
