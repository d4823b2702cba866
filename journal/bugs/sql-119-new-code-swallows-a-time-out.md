# sql-119. In PostgreSQL, code that the store has not read can swallow its lock time-out

**How it showed.** A routine that catches every error met a locked row, skipped its write, and the rest committed. It was newer than the store's reading of the catalog, or in a cast, a domain or another language.

**Cause.** The fix of [sql-101](sql-101-a-lock-time-out-was-swallowed.md) rests on that reading, and the server does not tell a session that an error was caught.

**Fixed so far** (`store/postgres/swallow.go`). Only a part that took as long as its time-out can have swallowed one, so such a part looks at the catalog again before its vote.
A whole part does so on the server, after its deferred triggers, and is run again with no time-out if the code has changed. Work gets a conflict if anything has newly come to reach such code.
All code in a procedural language other than PL/pgSQL counts as swallowing. That of casts and domains does if it catches such errors and could wait for a lock.

**Still open.** Code that is made after the first reading and is gone by the second. In work, also a deferred trigger that is newer than the work, and code that the work makes in a step or a routine, and runs in a later joined call.
Code in C is not read.

**What did not work.** Work cannot make the check in its own transaction: it would see its own changes of schema, and fail every try. So the check comes before the last deferred triggers.
A cancel cannot be caught by `OTHERS`, but `statement_timeout` would end slow statements that wait for nothing. Having the store watch for waits and send the cancel itself would close all of this, and has not been built.

**Tests.** `TestNoLockTimeoutIsSwallowedByCodeThatIsNewerThanTheWork` and `TestNoLockTimeoutIsSwallowedByCodeThatNoStatementShows` pass. `TestNoLockTimeoutIsSwallowedByCodeThatComesAndGoes` is expected to fail. All are in `store/postgres`.

**Cost.** Each whole part runs one more statement, in the same round trip. One that outlasts its time-out scans the application's routines, and work that does takes a round trip for that. None of this has been measured.
With such a cast or domain, no statement in the database has a lock time-out.
