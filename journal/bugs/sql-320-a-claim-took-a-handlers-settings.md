# sql-320. In PostgreSQL, a key or a result took a handler's settings from its deferred triggers

**How it showed.** A tester of the Go client found it, on real processes and with no fault. A deferred trigger refused an overdraft for the tenant that the handler had set.
With `Exec`, or `Run` with a key, it saw no tenant, and the overdraft committed. So it did with any step whose trigger was deferred by `SET CONSTRAINTS`. And a step's role stayed for the next joined statement.

**Cause.** The store reset all settings before it saved a key or a result, and before it wrote the fence. The triggers ran later. [sql-23](sql-23-a-deferred-trigger-without-its-settings.md) had covered only joined transactions.

**Fix.** A claim puts aside only the role and the search path, and puts them back (`asTheStore`, in `store/postgres/settings.go`). The vote runs all that is deferred before it resets anything.
A joined statement first ends the steps before it, as it does another joined transaction.

**Test.** `TestAHandlersDeferredTriggerHasItsSettingsInWork` (`store/postgres`).

**Cost.** One more round trip for a claim, if the handler has changed its role or search path. A step's deferred checks run at the next joined statement, if there is one.

**Attacked** by a tester, on PostgreSQL 14, 15 and 18 and with plain roles, who found sql-323. Two steps at one service are still one database transaction, whose deferred triggers have the last step's settings, as they would on a plain server.
