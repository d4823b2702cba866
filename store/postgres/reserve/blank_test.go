package reserve_test

import "testing"

func TestTablesFromADumpOfTheSchemaOpen(t *testing.T) { dialect.TablesFromADumpOfTheSchemaOpen(t) }

func TestAStoreIsRefusedIfADumpLeftOutATablesRows(t *testing.T) {
	dialect.AStoreIsRefusedIfADumpLeftOutATablesRows(t,
		"keelwright_claim", "keelwright_locks", "keelwright_reserved")
}

func TestAStoreIsRefusedIfOneTableIsFromAnOlderDump(t *testing.T) {
	dialect.AStoreIsRefusedIfOneTableIsFromAnOlderDump(t,
		"keelwright_claim", "keelwright_locks", "keelwright_reserved")
}
