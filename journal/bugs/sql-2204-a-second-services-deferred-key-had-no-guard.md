# sql-2204. An abort deleted a committed row whose table had deferred keys to two services' claims

**Fixed.** The fix of [sql-2103](sql-2103-a-guard-stopped-the-earlier-release.md) caused it.

**Found by** the second search that tried to break the SQL stores' fixes.

**How it showed.** Two services had their own roles and schemas. A row that referred to the second one's claim committed, and the abort deleted it.

**Cause.** The table's one deferred trigger runs with its maker's rights, and so leaves out a stranger's check. The second service still counted it as its guard.

**Fix.** A service counts a deferred trigger only if that runs its check, and otherwise makes a further one. To run the check all the same would lend one role's rights to another.

**Test.** `TestDeferredKeysAreGuardedForServicesWithTheirOwnRolesAndSchemas` (`store/postgres/reserve`).

**Cost.** A replica of `9d016a19` that has declared such a table refuses it, until that replica is upgraded.
