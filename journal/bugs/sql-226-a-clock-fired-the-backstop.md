# sql-226. In PostgreSQL, a clock that jumped forward could fire the backstop unseen

**How it showed.** In an attack on [sql-170](sql-170-the-watcher-looked-at-another-server.md)'s fix. The server's timers go by its wall clock, so a jump can fire `lock_timeout` before the watcher is due. With that imitated, a routine swallowed the time-out and the part was held without its write. That breaks O9.

**Cause.** The store ruled out a time-out by its own clock.

**Fix.** The server's `lock_timeout` is off. A session that the watcher has not found, or has not seen for 1.5 s past its limit, is cancelled by the protocol's request, which works when the server has no room for a connection (`store/postgres/lockwait.go`).
So only the store ends a wait, and it knows when it has.

**Tests.** `TestNoLockTimeoutIsSwallowedThoughTheClockJumpsForward` and `TestAWaitEndsInAConflictThoughTheWatcherCannotConnect` (`store/postgres`).

**Cost.** A frozen replica's statement now waits until the lock is free, or until another replica ends its session, 3.5 s after it began. Such a cancel costs the connection, and a new connection takes two more round trips.

**Attacked** by somebody else, on reading, with a lone replica frozen. Its statement keeps its locks for as long as it waits, as a slow one always has ([sql-15](sql-15-a-dead-replicas-statement.md)).
That breaks neither P4, which needs the service to talk, nor S2, which allows for faults of the client and the acceptors. Any timer that ended the wait could be fired early and caught, so the fix stays.
