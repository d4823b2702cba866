# sql-2105. An outcome starved behind ever newer claims

**Fixed.** The fix of [sql-1011](sql-1011-a-commit-vanished-with-a-claim.md) caused it, and it was never released.

**Found by** the search that tried to break the SQL stores' fixes.

**How it showed.** An abort's trigger moved the later rows of a queue up. One of those was always claimed, so the part stayed held for as long as bookings came.

**Fix.** An outcome that a claim has refused leaves a lock for that table. New claims there are conflicts until it is applied.

**Test.** `TestNewClaimsGiveWayToAnOutcomeThatWaitsForAClaim` (`store/postgres/reserve`).

**Cost.** The table takes no claim until those in the outcome's way have ended.
