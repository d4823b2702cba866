# sql-342. In MariaDB, a cascade spoiled the history of a table that is versioned by transaction id

**Closed.** The vote reads the transaction's metadata locks, and refuses a write to such a table in any database. The test is `TestACascadeIntoAnotherDatabaseSpoilsNothing`. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

Found by a tester who attacked the fix of [sql-336](sql-336-a-commit-spoiled-a-tables-history.md), on real processes.

**How it showed.** A joined `DELETE` of a parent committed, and `FOR SYSTEM_TIME AS OF TIMESTAMP` on its child then failed with error 4129.

**Cause.** The refusal did not follow foreign keys.

**Fix.** It follows them within the database, as in [sql-341](sql-341-writes-near-a-full-text-table-were-refused.md).

**Test.** `TestACascadeDoesNotSpoilATablesHistory` (`store/mysql`).

**Cost.** Reading the catalog takes three more queries if there is such a table.

**What that left open.** A cascade into another database is not followed, as in [sql-332](sql-332-a-rollback-left-a-full-text-index-changed.md). `TestACascadeIntoAnotherDatabaseSpoilsNothing` shows it, and is expected to fail.
