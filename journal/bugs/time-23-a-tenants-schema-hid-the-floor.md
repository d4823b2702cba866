# time-23. A handler that had chosen a tenant's schema could not queue a statement

**How it showed.** After `SET LOCAL search_path`, a PostgreSQL handler that used `postgres.Queue` failed with `relation "keelwright_floor" does not exist`, and its transaction aborted. The fix of [part-23](part-23-slow-queued-statements-missed-the-floor.md) caused it.

**Cause.** The last look at the floor ran with the store's own path, but was parsed earlier, with the handler's. So it worked only on a connection that had parsed it before.

**Fix.** It is prepared as the connection opens, and kept (`keptStatements`, in `store/postgres/opening.go`).

**Test.** `TestAHandlerThatHasChosenATenantsSchemaCanQueue` (`store/postgres`).

**Cost.** One more round trip for each new connection.
