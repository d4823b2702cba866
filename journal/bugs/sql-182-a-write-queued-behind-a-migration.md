# sql-182. In MariaDB, a write that queued behind a migration survived an abort

**How it showed.** A statement asked for `ROW_COUNT()`, so its locks were taken on another connection. `ALTER TABLE … ENGINE = MyISAM` waited for that connection, and the statement waited behind it. After three seconds it wrote to the converted table, and the part voted prepared.

**Cause.** The server ended the other connection as idle, and so let the migration go first.

**Fix.** Such a statement waits for no metadata lock, and fails as a conflict (`pins.check`, in `store/mysql/pin.go`).

**Test.** `TestAnAbortUndoesAWriteThatQueuesBehindAMigration` (`store/mysql`).

**Cost.** If such a statement also has `SKIP LOCKED`, a joined call must begin it with `mysql.Patiently` itself.

Code that swallows errors must still wait, or it would commit without its write. It no longer uses the other connection; see [sql-19](sql-19-tables-without-transactions.md), which has what is left.

**Attacked** by somebody else, only by reading, which showed no fault.
