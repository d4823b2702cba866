# join-6. A handler's advisory lock was freed before the outcome

**How it showed.** A handler guarded its check and its write with `pg_advisory_lock`, and the only slot was sold twice.

**Cause and fix.** This is [sql-5](sql-5-locks-end-before-the-outcome.md), seen from end to end. The lock is now refused, and the error names `pg_advisory_xact_lock`.

**Tests.** `TestAHandlersAdvisoryLockIsHeldUntilTheOutcome` (`verify/e2e/middleware`).

**Cost.** That of sql-5.
