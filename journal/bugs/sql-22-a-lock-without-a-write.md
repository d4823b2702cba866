# sql-22. After a restart, MariaDB lost a lock that no `FOR UPDATE` had taken

**How it showed.** A joined call locked a row with a write that changed nothing. The server restarted while its part was held, and a second part took the same row.

**Cause.** [sql-5](sql-5-locks-end-before-the-outcome.md)'s fix looked for `FOR UPDATE` and `CALL` in the text. Functions, triggers and such writes also lock rows without writing them.

**Fix.** All joined work counts as having such locks.

**Tests.** `TestAJoinedCallKeepsItsRowLocksAcrossARestart` (`store/mysql`).

**Cost.** One more row for each joined part. After a restart, the service prepares nothing until all of those have their outcomes.
