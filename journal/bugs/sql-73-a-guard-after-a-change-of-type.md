# sql-73. After a key's type was changed, a guard refused the application's writes

**How it showed.** After `ALTER TABLE ... TYPE bigint`, each session that had written to the table before got `type of parameter does not match that when preparing the plan` for its inserts and updates.

**Cause.** The session kept the plan of [sql-52](sql-52-the-application-blocks-an-outcome.md)'s trigger. That named no table, so altering the table did not discard it.

**Fix.** The trigger's expressions name the table.

**Test.** `TestAGuardOutlivesAChangeOfItsKeysType` (`store/postgres/reserve`).

**Cost.** A table that is renamed has no guard of its keys until the service is restarted with the new name.
