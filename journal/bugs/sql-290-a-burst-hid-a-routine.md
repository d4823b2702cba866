# sql-290. In PostgreSQL, a burst of changes hid a routine that came and went

**How it showed.** In an attack on [sql-270](sql-270-temporary-things-failed-all-work.md)'s fix. Joined work ran a routine that was then dropped or put back, and 150 tables were made before the vote. The work committed without the routine's write, or its setting.

**Cause.** That fix let all work pass whose session had dropped its caches.

**Fix** (`store/postgres/fleeting.go`). Such work passes only if the summary of this database's code is as it was, and it ran no query beside an open transaction. What is left can lose only a setting, and belongs to [sql-172](sql-172-new-code-loses-a-setting.md).

**Test.** `TestABurstOfChangesHidesNoRoutineThatComesAndGoes` (`store/postgres`).

**Cost.** Other work gets a conflict in a burst, as it did before sql-270's fix. A temporary table with a default or a check changes the summary too.

Somebody else has read the fix, and rerun its test and sql-270's, with no new case. It only adds conflicts, and none that did not exist before sql-270's fix.
