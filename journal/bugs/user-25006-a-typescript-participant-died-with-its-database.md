# user-25006. The TypeScript README's participant died when PostgreSQL restarted

**Fixed.** A new user's trial at `aeb32630` found it.

**How it showed.** After a clean restart of PostgreSQL, every replica exited with "Unhandled 'error' event".

**Cause.** `pg` reports the end of an idle connection as an `error` event of its pool, and Node ends a process that has no listener for that. The library's `Pool` added none, and no document mentioned one.

**Fix.** If the application has no listener, the `Pool` gives a warning in place of the event (`sdk/typescript/src/pg.ts`). `pg` has already dropped the connection by then. An application's own listener gets the event as before.

**Test.** "a pool outlives the end of an idle connection" (`sdk/typescript/tests/pool.test.mts`).

**Cost.** None.
