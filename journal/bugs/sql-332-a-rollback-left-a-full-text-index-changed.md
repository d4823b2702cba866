# sql-332. In MariaDB, a joined rollback took a row out of a full-text index

**Closed.** The vote reads the transaction's metadata locks, and refuses a write to such a table in any database. The tests are `TestACascadeIntoAnotherDatabaseSpoilsNothing` and `TestARollbackLeavesAFullTextIndexAsItWas`. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

Found by a tester of the Go client, on real processes.

**How it showed.** A joined handler updated or deleted a row of a table with a `FULLTEXT` index, and rolled back. The row stayed, and no search found it again.

**Cause.** A fault of the server (10.11.19). If a savepoint is set after a transaction has used InnoDB, and before its first write to such a table, `ROLLBACK TO` keeps that write's changes to the index. The store's own row always comes first.

**Fix.** The catalog lists the tables whose writes may change such an index, also by a cascade within their database. After such a write, a rollback to a savepoint ends the work, whether it is the store's, a handler's or a routine's (`store/mysql/fulltext.go`).
A first write to a full-text table of the store's own avoids the fault too. It was not chosen, since it needs a new table in every database, and rests on the details of the fault.

**Test.** `TestARollbackLeavesAFullTextIndexAsItWas` (`store/mysql`).

**Cost.** Since [sql-335](sql-335-a-restart-lost-a-parts-full-text-entries.md), the write itself is refused unless its table is marked as trusted. Such a rollback aborts the try, even if the write changed no row. Reading the catalog takes one more query, and several if there is such an index.

**What that left open.** A cascade into another database is not followed, so its rollback still takes the row out of the index. `TestACascadeIntoAnotherDatabaseSpoilsNothing` shows it, and is expected to fail. No fix was tried: the store reads one database's catalog at a time, and would have to read the foreign keys of all, also those that its user may not see.

**Attacked** by a tester. Rolling back an indexed insert was refused, and rollbacks of other columns and tables still worked.
