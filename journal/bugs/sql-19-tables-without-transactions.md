# sql-19. A write to a MyISAM table survives an abort

**Partly open.**

**How it showed.** `Open` refused a database with such a table, but not one that was made while the service ran.

**Cause.** The tables were looked at once, and only in the store's own database.

**Fix.** As each part or work begins, the store reads the server's counters of statements such as `CREATE TABLE`, and reads its catalog again if they have moved (`store/mysql/catalog.go`). It votes no while its own database has such a table. Before each statement it follows the routines, triggers and views that this can reach, in any database, and refuses it if one may write to such a table (`reach.go`). It also refuses what it cannot read: SQL that is built as it runs, unless its author marks it `keelwright:trusted`; code whose text is hidden; and code with another user's rights, unless the store's user sees every table and routine on the server, and the triggers of each database that the code writes to.

**Tests.** `TestATableThatIsMadeLaterIsRefusedToo`, `TestAnAbortUndoesAWriteByAnotherUsersCode` and `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** About 0.5 ms of the server's time for each part, and twice that for work. For 0.3 s after such a statement in any database, parts wait for a reading of the catalog. An `UPDATE` or `DELETE` that only joins such a table is refused too. So is harmless built SQL until it is marked, and a user whose triggers, routines or views somebody else made needs [three grants](../../docs/guides/stores.md#sql-that-the-store-cannot-read).

**Considered.** No setting forbids the write. `enforce_storage_engine` governs only new tables, a session cannot give up a privilege, and `BACKUP STAGE` blocks the whole server. A warning on `ROLLBACK TO SAVEPOINT` would show one before the vote, but to vote no then would split every such transaction, and not only those that abort.

**Still open.** A table or code that is made or changed while the transaction is running, or within two seconds after a slow `ALTER TABLE`. `TestAnAbortUndoesAWriteToATableThatHasJustChanged` shows it. The store logs `ErrNotUndone` when an abort leaves a write behind.

**Next step.** Before each statement, open its tables with `EXPLAIN`, whose metadata locks last as long as the transaction, and then read their engines and triggers afresh. That costs two round trips a statement, and does not cover a procedure that is replaced in between.
