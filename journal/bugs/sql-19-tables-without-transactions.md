# sql-19. A write to a MyISAM table survives an abort

**Partly open.**

**How it showed.** `Open` refused a database with such a table, but not one that was made while the service ran.

**Cause.** The tables were looked at once, and only in the store's own database.

**Fix.** As each part or work begins, the store reads the server's counters of statements such as `CREATE TABLE`, and reads its catalog again if they have moved (`store/mysql/catalog.go`). It votes no while its own database has such a table. Before each statement it follows the routines, triggers and views that this can reach, in any database, and refuses it if one may write to such a table (`reach.go`).

**Tests.** `TestATableThatIsMadeLaterIsRefusedToo` and `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** About 0.5 ms of the server's time for each part, and twice that for work. For 0.3 s after such a statement in any database, parts wait for a reading of the catalog. An `UPDATE` or `DELETE` that only joins such a table is refused too.

**Still open.** A write in SQL that is built as it runs, or in code or a table that the service's user may not see; and a table that appears while the transaction is running, or within two seconds after a slow `ALTER TABLE`. The subtest "MyISAM, built" shows it.

The write is permanent once it has run, so it would have to be forbidden. `enforce_storage_engine` governs only new tables. A session cannot give up a privilege. `BACKUP STAGE` does block these writes, but for the whole server. A warning on `ROLLBACK TO SAVEPOINT` would show one before the vote, but to vote no then would split every such transaction, and not only those that abort. What is left is to refuse all built or hidden SQL, most of which is harmless. The store logs `ErrNotUndone` when an abort leaves a write behind.
