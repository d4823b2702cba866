# join-7. A connection string that asked for SERIALIZABLE got READ COMMITTED in silence

**How it showed.** On both servers, a handler that was correct outside a transaction sold the only slot twice.

**Cause.** Only the options of `BeginTx` were looked at. The store set its own default for the session, which hid the application's.

**Fix.** As each work begins, the server is asked which level the application's connections get. If that is above READ COMMITTED, joined statements fail and the try aborts. That covers the connection string, the role and the server, for `OpenDB`, `Store.DB` and the agent, and a change made while the service runs. MariaDB also refuses a statement that raises the session's level, and a plain connection on which one has.

**Tried.** A pattern for the connection string misses the role, the server and `Store.DB`.

**Tests.** `TestAConnectionStringThatAsksForSerializableIsObeyedOrRefused` (`verify/e2e/middleware`), `TestAJoinedCallDoesNotGetLessIsolationThanItsRole` (`store/postgres`), `TestAConnectionThatHasRaisedItsIsolationLevelDoesNotJoin` and `TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool` (`store/mysql`).

**Cost.** Such a service must ask for READ COMMITTED in its connection string before it can join. For MariaDB's own default, see [record-2](record-2-settings-in-go.md).
