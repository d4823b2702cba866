# sql-21. One transaction's `sql_select_limit` cut the results of the next

**How it showed.** In random SQL on MariaDB, a `SELECT` returned two rows of three, after another transaction had set that limit.

**Cause.** [sql-18](sql-18-session-state-passes-on.md)'s check runs in a compound statement, where the server hides this setting.

**Fix.** It is put back by a statement of its own. Four more settings that change results are now compared.

**Tests.** `TestASessionsStateDoesNotReachTheNextTransaction` (`store/mysql`).

**Cost.** One more round trip for each part.
