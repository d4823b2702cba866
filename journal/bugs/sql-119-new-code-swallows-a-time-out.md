# sql-119. In PostgreSQL, code that the store has not read can swallow its lock time-out

**How it shows.** A routine that catches every error is made, or given to a trigger, after some work has begun. It meets a locked row, skips its write, and the rest commits.
A part that is submitted whole may not know of such code for a second. Nor does the store look for it in casts and domains, or in languages other than SQL and PL/pgSQL.

**Cause.** The fix of [sql-101](sql-101-a-lock-time-out-was-swallowed.md) rests on a reading of the catalog, and the server does not tell a session that an error was caught.

**What is left to try.** Nothing has been built. Only a part that took as long as its time-out can have swallowed one, so such a part could compare the catalog's version again before its vote, and get a conflict if that has changed.
That must be done on the server for statements that are queued, must leave out the part's own changes of schema, and adds a scan of the catalog to every part when the server is slow. [sql-115](sql-115-a-reservations-trigger-swallowed-a-time-out.md) does the like for reservations.

**Test.** `TestNoLockTimeoutIsSwallowedByCodeThatIsNewerThanTheWork` (`store/postgres`), which is expected to fail.
