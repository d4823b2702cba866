# sql-135. The check for new code waited for its own work

**How it showed.** In a test of [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. A step had locked a table whose default reads a setting, and somebody made another table.
The step's vote then hung until the idle limit ended its session, after 3 s. Meanwhile the replica's other parts waited too. No answer was wrong.

**Cause.** The check reads the catalog on a connection that has no lock time-out, and to print such a default or policy locks its table. Everybody else waits for that one reading.

**Fix.** That reading was given the time-out of work. The final fix of sql-119 has since removed the check.

**Test.** `TestTheCheckOfNewCodeDoesNotWaitForItsOwnWork` (`store/postgres`).
