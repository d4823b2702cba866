# sql-19. A write to a MyISAM table survives an abort

**Partly open.**

**How it showed.** `Open` refused a database with such a table, but not one that was made while the service ran.

**Cause.** The tables were looked at once, and only in the store's own database.

**Fix.** As each part or work begins, the store reads the server's counters of statements such as `CREATE TABLE`, and reads its catalog again if they have moved (`store/mysql/catalog.go`). It votes no while its own database has such a table. Before each statement it follows the routines, triggers and views that this can reach, in any database, and refuses it if one may write to such a table (`reach.go`). It also refuses what it cannot read: SQL that is built as it runs, unless its author marks it `keelwright:trusted`; code whose text is hidden; and code with another user's rights, unless the store's user sees every table and routine on the server, and the triggers of each database that the code writes to.

A migration can overtake that reading. So before each statement the transaction takes the metadata locks of the tables that it may write, and of the views and functions that it may use. It then compares checksums of those, and of its procedures, with the catalog's (`pin.go`).

**Tests.** `TestATableThatIsMadeLaterIsRefusedToo`, `TestAnAbortUndoesAWriteToATableThatHasJustChanged`, `TestAnAbortUndoesAWriteThatAMigrationOvertakes`, `TestAnAbortUndoesAWriteAfterASlowMigration`, `TestAnAbortUndoesAWriteByAnotherUsersCode` and `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** About 0.5 ms of the server's time for each part, and twice that for work. Each statement takes one more round trip, and another for each table, view or function that is new to its transaction. A part of one statement took 3.9 to 7.4 ms of CPU in three runs on a busy machine, where it had taken 3.0 ms. The server makes a temporary table on disk for each question about triggers. For 0.3 s after such a statement in any database, parts wait for a reading of the catalog. An `UPDATE` or `DELETE` that only joins such a table is refused too. So is harmless built SQL until it is marked, and a user whose triggers, routines or views somebody else made needs [three grants](../../docs/guides/stores.md#sql-that-the-store-cannot-read).

**Considered.** No setting forbids the write. `enforce_storage_engine` governs only new tables, a session cannot give up a privilege, and `BACKUP STAGE` blocks the whole server. A warning on `ROLLBACK TO SAVEPOINT` would show one before the vote, but to vote no then would split every such transaction, and not only those that abort.

**Tried.** To take the locks with a query whose condition is `FALSE`. The server ran the functions of a view that had no table all the same. The query now names a column that does not exist.

**Still open.** A migration that lands between the store's question and the write, which is a round trip, or the life of a procedure or a handler's prepared statement, and changes something that the transaction could not lock:

- A procedure that is called directly. The server locks one only for a function or a trigger that calls it, and the store may not make those. The subtest "procedure" of `TestAnAbortUndoesAWriteThatAMigrationOvertakes` shows it.
- A name that nothing had when the store asked, or a table that the store's user may not read.
- Anything in a statement that asks for the last one's `ROW_COUNT()` or warnings. To take a lock would replace those, so the store only asks, on another connection.

The store logs `ErrNotUndone` when an abort leaves a write behind. What is left to try is to refuse `CALL`, which the guides allow, or to lock `mysql.proc` for the whole server during each one.
