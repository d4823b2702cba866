# sql-119. In PostgreSQL, code that the store has not read can swallow its lock time-out

**How it showed.** A routine that catches every error met a locked row, skipped its write, and the rest committed. It was newer than the store's reading of the catalog, or in a cast, a domain or another language.

**Cause.** The fix of [sql-101](sql-101-a-lock-time-out-was-swallowed.md) rests on that reading, and the server does not tell a session that an error was caught.

**Fix** (`store/postgres/lockwait.go`). The store no longer relies on `lock_timeout`, or reads code for it. When a use of a connection has lasted for its limit, a watcher reads `pg_locks`, and cancels a session that has waited that long.
The store knows that it has, so the result is a conflict whatever the code catches. A joined statement that fails for the cancel fails alone, as before, and one that goes on ends the work.

- The use does not end until the server has confirmed the cancel. If it does not, the connection is closed, so a late cancel reaches nothing else.
- `PREPARE TRANSACTION` is sent only once it is known that nothing was cancelled ([sql-174](sql-174-a-clock-hides-a-time-out.md)).
- A session that the watcher cannot see is cancelled 1.5 s later ([sql-226](sql-226-a-clock-fired-the-backstop.md)).

The watcher needs no privilege, since the sessions are its own user's. This store does not work through a pooler in transaction mode.

**What did not work.** A second reading of the catalog before the vote missed code that came and went. `statement_timeout` would end slow statements that wait for nothing. To end the session would cost a connection for each conflict.

**Tests.** `TestNoLockTimeoutIsSwallowedByCodeThatComesAndGoes`, `TestNoLockTimeoutIsSwallowedByCodeThatNoStatementShows`, and those of `store/postgres/lockwait_test.go`.

**Cost.** One more connection. A wait ends a few milliseconds late, and `pg_locks` is read up to every 2 ms while there are waiters. A deferred trigger or constraint may wait 200 ms longer at the vote.
A handler can no longer catch the time-out and go on.
The application's own `lock_timeout` counts only in a statement's text, and for at most a second more than the store's. In return, code that catches errors no longer waits until the deadline.

**Attacked** by somebody else, who found [sql-170](sql-170-the-watcher-looked-at-another-server.md) and [sql-171](sql-171-a-clock-opened-the-gate.md).
Ten workers on one row, with code that catches the cancel, lost nothing while the watcher was killed every 30 ms, or had no right to cancel.
`hot-rows` at 150 and 550 a second kept every promise before the fix and after it, and failed as many bookings: 68% and 69%, on four cores that were saturated.
The audit's `sql-failover`, `joined-schema` and `joined-locks` passed one at a time. Run together on those cores all three had failed, on limits of time, and one trace in `sql-failover` was [check-10](check-10-a-dead-service-holds-up-a-whole-majority.md).
