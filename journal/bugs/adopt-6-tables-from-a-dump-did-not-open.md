# adopt-6. Tables from a dump of the schema did not open

**Fixed** in all three SQL stores.

**How it showed.** A test's database came from `pg_dump --schema-only`, or had all its tables emptied. `Open` failed with "cannot scan NULL into *int".

**Cause.** The row of `keelwright_format` was written only as its table was made.

**Fix.** Tables that are all empty are a new store's, and get their first rows (`store/internal/sqlstore/blank.go`). That hides no loss, since the store's identity has gone too, and the acceptors refuse a new store under a name that they have served.
If only some are empty, the error says to restore or empty them all.

**Test.** `TestTablesFromADumpOfTheSchemaOpen`, in each store.

**Cost.** One query in `Open`.
