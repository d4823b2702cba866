package reserve_test

import "testing"

func TestTablesFromADumpOfTheSchemaOpen(t *testing.T) { dialect.TablesFromADumpOfTheSchemaOpen(t) }
