# sql-140. In the reservation store, a swallowed lock time-out declined a part

**How it showed.** In a search for [sql-136](sql-136-a-decline-for-a-swallowed-time-out.md)'s siblings. A trigger caught every error and raised "sold out". It met a row that was only locked, and the part was declined.

**Cause.** The fix of [sql-115](sql-115-a-reservations-trigger-swallowed-a-time-out.md) looked only at steps that succeeded.

**Fix.** A slow step that fails is run again with no time-out too (`store/postgres/reserve/batch.sql`).

**Test.** `TestNoPartIsDeclinedForALockTimeoutThatWasSwallowed` (`store/postgres/reserve`).

**Cost.** That of sql-115, for steps that fail.

**Attacked** by somebody else, with sql-141.
