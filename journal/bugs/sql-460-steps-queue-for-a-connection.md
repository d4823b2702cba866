# sql-460. Steps that queue for one row can be aborted as busy

**Open.** Nothing is applied.

**How it showed.** Sixteen separate clients booked one row in steps, at a PostgreSQL store with 16 connections. On three cores that other tests were also using, 2 of 48 bookings were aborted with "no room for more open work". With those cores to itself, all committed.

**Cause.** This was not traced. Waiters for the row keep the connections that first calls may take, and the next first call waits for one only briefly. `Run` does not retry that, since it is taken for overload.

**Left to try.** Let a first call wait for as long as connections keep changing hands.

**Test.** `TestCallersWhoWantTheSameRowsAllCommit/in_steps_from_16` (`store/postgres`), which may fail.
