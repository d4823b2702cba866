# sql-16. Maintenance and a held part waited for each other

**Partly open.**

**How it showed.** `VACUUM FULL` or `OPTIMIZE TABLE` waited for a dead replica's part, and the successor waited behind it to read the fence.

**Cause.** `Commit` and `Abort` began with an inspection. The review that would find the part waited in `Forget`.

**Fix.** If an inspection takes a second, the part is ended by its name in the server's own list (`askOrEnd`, in `store/internal/sqlstore/answers.go`). `Forget` fails at once while maintenance has one of the tables, so the next review lists the part. `Recover` likewise finds a held part without the fence (`findHeld`). For that, MariaDB keeps a part's roster and name in two tables, and reads whichever is free (`store/mysql/maintenance.go`). PostgreSQL keeps a copy of the store's identity outside the floors. MariaDB's reading of the catalog skips a locked table, so a replica can start meanwhile.

**Tests.** `TestAPartIsFinishedWhileMaintenanceWaitsForIt` and `TestAPartIsRecoveredWhileMaintenanceWaitsForIt` (both stores).

**Cost.** One more round trip in each `Forget`. In MariaDB, a new column in each of two tables, and one more row for each part that is submitted whole.

**Still open.** One `OPTIMIZE TABLE` takes its tables in turn. But if two sessions take `keelwright_fence` and `keelwright_work` at once, nobody can read which part some work has become, and a dead replica's work stays held until one of them is killed or times out. `TestWorkIsFinishedWhileTwoSessionsOptimize` (`store/mysql`) shows it.

**Tried.** To commit a copy of each part's name and roster from another connection before it is prepared, in a table that no held part has written. Maintenance of that table waits for nobody, and the marked test passed.
But each vote then waits for the standby twice. On a very busy machine with a standby, a part took 56 to 67 ms where it had taken 35 to 46. With 16 callers one finished every 13 to 34 ms, where that had been 8.5 to 11. With no standby the cost was small.
While the standby is cut off the part is also never prepared, so `TestALateAnswerFromTheOldPrimaryIsNotAVote` waits for ever for its `XA PREPARE`. To keep the copy, that test would have to cut the standby off after the copy is written. The change was left out, and the rest of the store's tests have not been run with it.
