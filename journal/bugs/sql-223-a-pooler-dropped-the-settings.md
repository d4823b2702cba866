# sql-223. In PostgreSQL, a pooler could drop the settings that guard a handler

**How it showed.** PgBouncer refuses the store's connections, and the usual cure is to list their settings in `ignore_startup_parameters`. The store then opened.
A handler's `COMMIT` went through, although the vote was no, and its error said that nothing was kept.

**Cause.** The guard, the limit on idleness and `synchronous_commit` are all sent on connecting, and nothing checked that they had arrived.

**Fix.** `Open` fails unless the server says that they came from the client (`store/postgres/setup.go`). The store has since learnt to [make them in each transaction](../postgres-through-a-pooler.md), and does so wherever the process id shows a pooler.

**Test.** `TestAPoolerThatDropsTheStoresSettingsLetsNoHandlerCommit` (`store/postgres`).

**Cost.** One query in `Open`.

**Attacked** by somebody else, against the guides. They promise PgBouncer only for the reservation store, which has no such check, and whose tests pass through it.
