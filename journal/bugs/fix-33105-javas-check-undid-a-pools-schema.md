# fix-33105. Java's check of a pool undid its schema, and commits went to another

**Fixed. A fix caused it:** that of [lead-28007](lead-28007-a-librarys-pool-on-a-copy-took-writes.md), in `7cb58c54`. The attack on that fix found it, on real processes. In `aeb32630` only a shard had the rollback.

**How it showed.** HikariCP had `autoCommit=false` and `schema=tenant`. Three ordinary transactions committed their rows to `public.accounts`. What `connectionInitSql` had set or written was undone too.

**Cause.** With auto-commit off, HikariCP leaves a new connection's setup in an open transaction. The library ran the agent's statement in it, and rolled the whole back.

**Fix.** The library rolls back only a transaction that it began. In any other it runs the statement within a savepoint, and closes the connection if that fails.
A transaction that is open when the library first sees a connection, and has written nothing, is the pool's setup and is committed first. Otherwise the check's snapshot would become the application's, which could no longer choose its isolation level.

To skip the check in an open transaction would have let each new connection write to a copy once. To commit whatever is open could have committed work that somebody had abandoned.
Python's and TypeScript's checks roll nothing back.

**Tests.** `aSetupThatThePoolHasNotCommittedIsKept` and `writesThatTheCheckFindsOpenAreNeitherCommittedNorUndone` in `PoolTest` failed before. `aPoolIsCheckedThoughItsSetupIsOpen` is their control.

**Cost.** Up to two round trips, once for each connection whose setup is open. A transaction that is left open takes its snapshot at the check, if it had none.
