# sql-19. A write to a MyISAM table survives an abort

**Closed.** The server must enforce InnoDB, and have no table of another engine. The tests are `TestATableThatCannotRollBackIsRefusedWithTheFix`, `TestAnAbortUndoesAWriteThatAMigrationOvertakes` and `TestAMigrationThatOpenWouldRefuseStopsTheVotesAtOnce`. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

**How it showed.** `Open` refused a database with such a table, but not one that was made while the service ran.

**Cause.** The tables were looked at once, and only in the store's own database.

**Fix.** As each part or work begins, the store reads the server's counters of statements such as `CREATE TABLE`, and reads its catalog again if they have moved (`store/mysql/catalog.go`). It votes no while its own database has such a table. Before each statement it follows the routines, triggers and views that this can reach, in any database, and refuses it if one may write to such a table (`reach.go`). It also refuses what it cannot read: SQL that is built as it runs, unless its author marks it `keelwright:trusted`; code whose text is hidden; and code with another user's rights, unless the store's user sees every table and routine on the server, and the triggers of each database that the code writes to.

A migration can overtake that reading. So before each statement the transaction takes the metadata locks of all that it may use, and then compares their checksums with the catalog's (`pin.go`). Some take a detour:

- The server locks a procedure only for a function that calls it. So the store makes one, which is never run (`handles.go`). If its user may not, the `CALL` is refused with the fix.
- An `UPDATE` that fails keeps the lock on a name that no table has yet (`names.go`). If the user has no `UPDATE` right there, the statement is refused unless the server can prepare it, which shows that the word is no missing table. A write that fails locks what its triggers use, even if the store's user may not read that.
- A statement that asks for the last one's `ROW_COUNT()` or warnings has its locks taken on another connection. Code that swallows errors has to wait for a migration, and would outlast that connection. So it has them on its own, and what asks for the lost result is refused (`placeLocks`, in `results.go`).

**Tests.** `TestATableThatIsMadeLaterIsRefusedToo`, `TestAnAbortUndoesAWriteToATableThatHasJustChanged`, `TestAnAbortUndoesAWriteThatAMigrationOvertakes`, `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock`, `TestAnAbortUndoesAWriteAfterASlowMigration`, `TestAnAbortUndoesAWriteThatQueuesBehindAMigration`, `TestCodeThatSwallowsErrorsIsRefusedOnlyAResultThatIsLost`, `TestACallThatCannotBeLockedIsRefusedWithTheFix`, `TestAUserWithRightsOnlyOnItsTablesIsRefusedOnlyWhatMayBeANewTable`, `TestAnAbortUndoesAWriteByAnotherUsersCode` and `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** About 0.5 ms of the server's time for each part, and twice that for work. Each statement takes one more round trip, and another for each table, view or routine that is new to its transaction, or four if the table has triggers. A part of one statement took 3.9 to 7.4 ms of CPU in three runs on a busy machine, where it had taken 3.0 ms. The database gets a function for each procedure that is called, and a migration of that procedure waits for held parts. A transaction that needs the other connection opens one. A user who calls procedures needs `CREATE ROUTINE`, and with a binary log `log_bin_trust_function_creators`, or an administrator must make each function. One without `UPDATE` on the whole database cannot name a temporary table or a `WITH` query in a compound statement or an `EXECUTE`. The server makes a temporary table on disk for each question about triggers. For 0.3 s after such a statement in any database, parts wait for a reading of the catalog. An `UPDATE` or `DELETE` that only joins such a table is refused too. So is harmless built SQL until it is marked, and a user whose triggers, routines or views somebody else made needs [three grants](../../docs/guides/mariadb.md). Code that swallows errors and may ask for the last statement's result, as after a branch, is refused unless it is the transaction's first statement or is locked already. If such code follows a statement that gave warnings, nobody may ask for warnings until the next statement that uses a table.

**Considered.** No setting forbids the write. `enforce_storage_engine` governs only new tables, a session cannot give up a privilege, and `BACKUP STAGE` blocks the whole server. A warning on `ROLLBACK TO SAVEPOINT` would show one before the vote, but to vote no then would split every such transaction, and not only those that abort.

**Tried.** To take the locks with a query whose condition is `FALSE`. The server ran the functions of a view that had no table all the same. The query now names a column that does not exist.

To lock `mysql.proc` from another connection during a `CALL`. A migration then waits for that lock, and every session that loads a routine waits behind the migration, including the `CALL` itself. `SET STATEMENT`, `PREPARE`, `SHOW CREATE` and a function among the arguments take no lock on the procedure.

**Attacked** by somebody else, who found [sql-180](sql-180-the-scanner-missed-a-write.md), [sql-181](sql-181-new-names-were-not-locked.md) and [sql-182](sql-182-a-write-queued-behind-a-migration.md).
A third found that `placeLocks` refused too much ([sql-260](sql-260-ordinary-procedures-were-refused.md)).
Four replicas making the same first calls, a standby, and a migration that waits for a held part showed no fault (`store/mysql/handles_test.go`).

**What that left open.** A migration that lands between the store's question and the write, in one of two cases.

*It spells a routine's name in another case, or with other accents* (the subtest that begins with "open" in `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock`). The server takes `POST` and `post` for one routine with two locks. These attempts failed:

- To read its row of `mysql.proc` `FOR UPDATE`. `Dyn` and `dýn` each replaced `dyn` at once.
- To have the store's function call `post`, `POST` and `Post`. A migration with either of the last two still replaced it at once.
- To load the routines and run the statement within one compound statement. That did keep the old routine. But an `INSERT` in a compound statement reports 0 as its new id, so a write to a table with a trigger would give a wrong answer with no migration at all.

*The statement's locks are on the other connection, and that ends first* (`TestAnAbortUndoesAWriteThatOutlastsItsLocks`). The statement asks for the last one's result or may keep its warnings. It takes over 3 s to come to its write, or its replica gives up or dies meanwhile.

- The attempt was to take the locks again on its own connection, in a compound statement that runs nothing. That held them, but left 0 for both `ROW_COUNT()` and the warnings.
- To check afterwards that the other connection lived cannot help. The write is made by then, and a vote of no would only bring about the abort that leaves it behind.
- To refuse every such statement would refuse `INSERT INTO audit VALUES (ROW_COUNT())`, which [the guide](../../docs/guides/joining.md#what-is-different-inside-a-transaction) allows. A longer life for the other connection would not survive its replica, and would let a frozen one block the table.

The store logs `ErrNotUndone` when an abort leaves a write behind.
