# sql-336. In MariaDB, a commit spoiled the history of a table that is versioned by transaction id

Found by a tester of the Go client, on real processes.

**How it showed.** After any write to such a table through the store, `FOR SYSTEM_TIME AS OF TIMESTAMP` failed for good, with error 4129.

**Cause.** `XA COMMIT` writes no row in `mysql.transaction_registry`.

**Fix.** The store refuses a write to such a table (`readTables`, in `store/mysql/engines.go`).

**Test.** `TestAPartDoesNotSpoilATablesHistory` (`store/mysql`).

**Cost.** The table must be versioned by time, which is the default. Reading the catalog takes one more query.
