# check-30. Maintenance that began during a review kept a dead replica's parts held for ten seconds

**Fixed.** It broke T12 and P4. Nothing was lost.

**How it showed.** In the audit's `joined-schema` (seed 3646808143), once [check-22](check-22-maintenance-of-two-tables-takes-every-connection.md) was fixed, a service on MariaDB held nine parts for up to 14.8 s. Its log said that a review had run out of time.

**Cause.** Since [sql-16](sql-16-maintenance-and-a-held-part.md), `Forget` fails at once if maintenance has one of the tables. But it looked only at its start. Maintenance that began between two of its statements held it up for the ten seconds that a call may take,
and no review listed the parts meanwhile. PostgreSQL's store had the same gap.
Besides, `Commit`, `Abort` and `Recover` tried their way round maintenance only once. If the server still had the dead replica's connection then, they too waited ten seconds.

**Fix.** A review that is slow looks again each second, and gives up if it finds maintenance (`Yielding`, in `store/internal/sqlstore/maintenance.go`). The ways round are tried each second.

**Tests.** `TestAReviewGivesWayToMaintenanceThatBeginsDuringIt` (both stores) and `TestAWayRoundMaintenanceIsTriedAgain` (`store/internal/sqlstore`).

**Cost.** One more round trip a second for each such call, while it is slow.
