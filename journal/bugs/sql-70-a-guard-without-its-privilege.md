# sql-70. A guard refused every insert of the application's

**How it showed.** The owner ran `Migrate`, and the store's tables were then given to the service's role, as the guide advises. Each of the application's own inserts failed with `permission denied for table keelwright_locks`.

**Cause.** The trigger of [sql-52](sql-52-the-application-blocks-an-outcome.md) runs as the role that made it, which had lost its privilege.

**Fix.** A trigger that cannot run lets the row through. `Open` and `Migrate` check the privilege, and say what to grant.

**Test.** `TestAGuardThatHasLostItsPrivilegeStopsOpenAndNotTheApplication` (`store/postgres/reserve`).

**Cost.** If the privilege is revoked from under a running service, the keys are unguarded, and nothing says so until the next `Open`.
