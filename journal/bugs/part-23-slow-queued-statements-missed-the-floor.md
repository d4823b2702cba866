# part-23. Slow queued statements could hold a part long after the floor had passed it

**How it showed.** By reading the fix of [core-17](core-17-a-handler-that-outlasts-the-retention.md), and then in a test.

**Cause.** The PostgreSQL store looked at the floor again when the handler returned. The statements of `postgres.Queue` run after that, and the server limits the time of each, but not of all together.

**Fix.** Their round trip reads the floor once more just before `PREPARE TRANSACTION`, if the transaction is over three seconds old. That is about what the server allows any last statement.

**Test.** `TestSlowQueuedStatementsHoldNothingThatTheFloorHasPassed` (`store/postgres`).

**Cost.** Two more short statements in that round trip. Not measured.
