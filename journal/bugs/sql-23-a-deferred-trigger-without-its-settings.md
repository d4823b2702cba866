# sql-23. A joined transaction's deferred trigger ran without its role and settings

**How it showed.** A trigger checked at commit that a tenant's entries balance, and knew the tenant from `SET LOCAL`. In a joined call, the commit of unbalanced entries succeeded.

**Cause.** Deferred triggers ran at the vote. The settings had ended with the application's own transaction.

**Fix.** The application's deferred triggers are run as each of its transactions commits (`runDeferred`, in `store/postgres/admit.go`). If one fails, that commit does, as it would alone.

**Tests.** `TestAJoinedTransactionsDeferredTriggerHasItsSettings` (`store/postgres`).

**Cost.** In a database that has such a trigger, each commit reads `pg_constraint`, in the same round trip.
