# sql-2203. A commit was never applied if it made a privileged setting

**Fixed.** The fix of [sql-2104](sql-2104-a-batch-erased-a-poolers-setting.md) caused it, and it was never released.

**Found by** the second search that tried to break the SQL stores' fixes.

**How it showed.** `Confirm` called a superuser's `SECURITY DEFINER` function that set `log_min_error_statement`. Each try failed, and the part stayed held.

**Cause.** To put a setting back by name takes the privilege to make it.

**Fix.** If that is refused, the store uses `RESET ALL`, which takes none. To skip the setting would pass it on to other parts.

**Test.** `TestAPrivilegedSettingNeitherStopsACommitNorReachesAnother` (`store/postgres/reserve`).

**Cost.** Behind a pooler, [such a part is refused](sql-2104-a-batch-erased-a-poolers-setting.md).
