# lang-9. The lease did not end a running statement while commits were slow

**How it showed.** With every connection for outcomes waiting for the disk, unprepared work kept its lock for the whole 8 s of its statement.

**Cause.** The order to end the session queued in the pool that applies outcomes. So did the eviction of a handler.

**Fix.** After 50 ms without a pooled connection, `end` in `store/postgres/evict.go` opens one of its own.

**Tests.** `TestTheLeaseEndsAStatementWhileCommitsAreSlow` (`internal/agent`).

**Cost.** While that pool is full, each kill briefly takes one more of the server's connections. If the server has none, it waits for the pool as before.
