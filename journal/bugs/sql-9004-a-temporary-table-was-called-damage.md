# sql-9004. In MySQL, an abort asked for the repair of a temporary table

**Fixed.**

**How it showed.** A handler wrote to a temporary `MEMORY` table, and its part was aborted. The store logged `ErrNotUndone`, which tells an operator to repair the data. If the handler had failed, that error also took the place of its own.

**Cause.** `enforce_gtid_consistency` allows such a table, which `disabled_storage_engines` did not. The server gives the same warning for it as for a lasting one.

**Fix.** That warning does not count if the server also says that the transaction made a temporary table. The session is closed anyway, and the table goes with it.

**Test.** `TestATemporaryTableNeedsNoRepair`.

**Cost.** Such a transaction would no longer report a lasting write. That needs somebody to turn the server's guard off and make a table while it runs.
