# sql-16. Maintenance and a held part waited for each other

**Partly open.**

**How it showed.** `VACUUM FULL` or `OPTIMIZE TABLE` waited for a dead replica's part, and the successor waited behind it to read the fence.

**Cause.** `Commit` and `Abort` began with an inspection. The review that would find the part waited in `Forget`.

**Fix.** If an inspection takes a second, the part is ended by its name in the server's own list (`askOrEnd`, in `store/internal/sqlstore/answers.go`). `Forget` fails at once while maintenance has one of the tables, so the next review lists the part. PostgreSQL's `Recover` likewise finds a held part without the fence (`findHeld`).

**Tests.** `TestAPartIsFinishedWhileMaintenanceWaitsForIt` (both stores) and `TestAPartIsRecoveredWhileMaintenanceWaitsForIt` (`store/postgres`).

**Cost.** One more round trip in each `Forget`.

**Still open.** MariaDB keeps a part's roster in the fence, so its `Recover` waits too, which matters if the outcome needs the service because an acceptor is away. `TestAPartIsRecoveredWhileMaintenanceWaitsForIt` shows it. In MariaDB, work cannot be found while `keelwright_work` is being optimized. In PostgreSQL, a review that has to read the store's identity waits for a `VACUUM FULL` of `keelwright_floor`. A lock time-out on the maintenance ends all three.
