# sql-15. A dead replica's slow statement kept its locks

**How it showed.** A replica died during a slow statement, and its row was still locked 15 s later.

**Cause.** The server limits only idle time, and only the replica itself evicted its handlers.

**Fix.** Any replica ends a handler's session 3.5 s after its last statement began, unless that is preparing the part (`endStalled`, in both stores).

**Considered.** A time limit on statements. MariaDB then undoes only the statement, as PostgreSQL does inside a savepoint. If the replica lost power, the idle limit would add 3 s more.

**Tests.** `TestTheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn` (both stores).

**Cost.** A statement cannot take over 3.5 s, whatever the vote deadline. MariaDB's process list is read twice a second. This is not done for MySQL.
