# sql-342. In MariaDB, a cascade spoiled the history of a table that is versioned by transaction id

Found by a tester who attacked the fix of [sql-336](sql-336-a-commit-spoiled-a-tables-history.md), on real processes.

**How it showed.** A joined `DELETE` of a parent committed, and `FOR SYSTEM_TIME AS OF TIMESTAMP` on its child then failed with error 4129.

**Cause.** The refusal did not follow foreign keys.

**Fix.** It follows them within the database, as in [sql-341](sql-341-writes-near-a-full-text-table-were-refused.md).

**Test.** `TestACascadeDoesNotSpoilATablesHistory` (`store/mysql`).

**Cost.** Reading the catalog takes three more queries if there is such a table.

**Partly open.** A cascade into another database is not followed, as in [sql-332](sql-332-a-rollback-left-a-full-text-index-changed.md). `TestACascadeIntoAnotherDatabaseSpoilsNothing` shows it, and is expected to fail.
