# lang-43. A TypeScript pool's type parsers were lost inside a transaction

**How it showed.** A pool's `connect` listener called `setTypeParser`, to read `bigint` as a number. Inside a transaction the value was a string again, so 100 + 10 was saved as 10010.

**Cause.** The clients that go through the agent took the pool's option `types` and the session's settings, and nothing else that a listener had done.

**Fix.** They use the parsers of the client on which the library has run the listeners (`sdk/typescript/src/pg.ts`).

**Test.** "a value has the type that a pool's listener gives it" (`sdk/typescript/tests/library.test.mts`).

**Cost.** None.
