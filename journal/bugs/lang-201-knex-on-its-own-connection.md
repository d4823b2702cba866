# lang-201. Knex on its own connection committed outside the transaction

**Fixed** by [two refusals](../node-boundary.md#knex-on-its-own-connection).

**How it showed.** A joined handler used Knex with its ordinary `connection` setting, and a third of the bookings were declined. There were 356 rows for 222 commits.

**Cause.** Nothing checked that a handler's statements went through its transaction.

**Fix.** Every client of `pg` refuses code that is inside a transaction. The agent also fails a handler that succeeds without having used its transaction.

**Tests.** "Knex on a connection of its own is refused at the first call" in `sdk/typescript/tests/frameworks.test.mts`, and the conformance suite's cases of the boundary.
