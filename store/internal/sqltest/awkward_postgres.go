package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/storetest"
)

// RunOnAwkwardPostgres runs the conformance suite with settings of the server and of the driver that Open accepts, and that few choose.
func (d *Dialect) RunOnAwkwardPostgres(t *testing.T) {
	d = d.Apart(t, "bytea_output=escape", "standard_conforming_strings=off", "escape_string_warning=off", "backslash_quote=off",
		"DateStyle=German", "TimeZone=Pacific/Chatham", "IntervalStyle=sql_standard", "extra_float_digits=-15", "array_nulls=off",
		"transform_null_equals=on", "quote_all_identifiers=on", "default_transaction_isolation=serializable", "wal_level=logical")
	d.Database(t).Do(`CREATE PUBLICATION everything FOR ALL TABLES`)
	storetest.RunShared(t, func(t *testing.T) storetest.Shared {
		db := d.Database(t)
		// After each crash the server syncs every file that it has, so it is quicker to leave few. A held part may keep its own.
		t.Cleanup(func() { _, _ = db.Exec(`SET LOCAL lock_timeout = 1; DROP SCHEMA ` + db.name + ` CASCADE`) })
		db.DSN += "&default_query_exec_mode=exec&statement_cache_capacity=0&description_cache_capacity=0"
		return db.Store()
	})
}

// AnEarlierStoreIsPrunedBesideAPublication takes the tables that 9d016a19 made with no replica identity.
func (d *Dialect) AnEarlierStoreIsPrunedBesideAPublication(t *testing.T, keyless ...string) {
	db := d.Database(t)
	db.Store()
	for _, table := range keyless {
		db.Do(`ALTER TABLE ` + table + ` REPLICA IDENTITY DEFAULT`)
	}
	db.Do(fmt.Sprintf(`CREATE ROLE clerk LOGIN; GRANT USAGE ON SCHEMA %s TO clerk; GRANT ALL ON ALL TABLES IN SCHEMA %[1]s TO clerk`, db.name))
	db.open(db.DSN + "&user=clerk") // the control
	db.Do(`CREATE PUBLICATION everything FOR ALL TABLES`)
	if _, err := d.Open(t.Context(), db.DSN+"&user=clerk"); !strings.Contains(fmt.Sprint(err), "REPLICA IDENTITY FULL") {
		t.Errorf("for a role that cannot alter the tables, Open = %v", err)
	}
	db.Store()
	for _, table := range keyless {
		db.Do(`DELETE FROM ` + table + ` WHERE false`)
	}
}
