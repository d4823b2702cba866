# lead-28007. A library's pool on a stale copy took ordinary writes and denied commits

**Partly open:** in TypeScript and Java, a connection that the application keeps is not checked again. That is known from reading, and no marked test shows it yet. It was found by the search that followed earlier leads, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** Only the application's connection string named a copy. Transactions were refused, but ordinary writes went to the copy alone, and reads missed committed rows.

**Cause.** Only a loan compared the pool's database with the agent's.

**Fix.** Each reply to `hello` has a statement that fails unless its connection leads to the agent's own database, on a writable primary. The three libraries run it before an ordinary use of a connection that has not passed it in 100 ms, and close one that fails. Python asks before each database transaction, and TypeScript and Java as a connection leaves the pool, so there one that is kept is not asked again.

**Tests.** `test_a_pool_for_another_database_takes_no_ordinary_statement` in Python, `aPoolForAnotherDatabaseIsRefused` in Java, and the test of a copy in TypeScript's `pool.test.mts`.

**Cost.** One more round trip for each connection in each 100 ms of ordinary use. Ordinary statements fail for a second or two after the database restarts or fails over, until the next `hello`, and throughout if the agent is away then.
