# sql-323. In PostgreSQL, a deferred trigger in a private schema ran without its role and settings

**How it showed.** A tester who attacked [sql-320's fix](sql-320-a-claim-took-a-handlers-settings.md) found it, on real processes. A tenant's role wrote through a view, to a table in a schema that it could not use.
The table's deferred trigger saw no tenant, and an overdraft committed. They also found that the fix made a deferred foreign key immediate after any step, if another had its name.

**Cause.** The store runs deferred triggers by name, and that role cannot name this one. It ran at the vote. And every step was taken to have run `SET CONSTRAINTS`.

**Fix.** The commit fails, and says which grant is needed, if the work has written such a table and the transaction has a role or a setting of its own (`refuseHidden`, in `store/postgres/admit.go`).
Only a step that mentions constraints has them reset.

**Tests.** `TestADeferredTriggerInAPrivateSchemaDoesNotRunWithoutItsSettings` and `TestAStepLeavesAJoinedCallsForeignKeyDeferred` (`store/postgres`).

**Cost.** Such a role needs `USAGE` on the schema, which gives it no right to any table there.

**Rejected.** `SET CONSTRAINTS ALL` needs no names, but it would fire the trigger with which the store keeps a handler from committing.

**Attacked** by another tester, who got the overdraft through with `SET CONSTRAINTS ALL DEFERRED`, and with a trigger that writes the private table. The check now comes last and covers both, which are cases of the test.

A third got no overdraft through in 56 cases, on each of PostgreSQL 14 and 18.
