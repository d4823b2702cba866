# sql-3. The service could not finish a part whose handler had taken another role

**How it showed.** After `SET LOCAL ROLE` in a handler, the client was told *committed*, and `Commit` said "permission denied to finish prepared transaction" for ever.

**Cause.** A prepared transaction belongs to the role that is current when it is prepared.

**Fix.** The store takes its own role back first (`beforePrepare`, in `store/postgres/prepare.go`). Resetting the role alone would have run deferred triggers as the service, outside row-level security. So those are run before that.

**Tests.** `TestAPartWhoseHandlerTookAnotherRoleIsApplied` and `TestADeferredTriggerRunsWithTheHandlersRole` (`store/postgres`).

**Cost.** Two more statements, in the same round trip.
