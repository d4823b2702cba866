# ops-43. In MariaDB, a dump with the default options stopped the service

**How it showed.** A tester of the operator's procedures found it, on real processes. Under light load `mariadb-dump` never got its locks, and none of 975 transactions committed until it was killed.

**Cause.** The fix of [sql-16](sql-16-maintenance-and-a-held-part.md). The dump locked `keelwright_copy` and waited for the fence. Each attempt took the fence, and then waited for its copy on another connection.
Before one gave up, the next had come.

**Fix.** An attempt waits for `keelwright_copy` before it takes any lock (`awaitCopies`, in `store/mysql/maintenance.go`).

**Test.** `TestADumpGetsItsLocksWhileWorkKeepsComing` (`store/mysql`).

**Cost.** One more statement in the first round trip. The attempts that are under way when the dump begins may still time out, and nothing commits while it has its locks. `--single-transaction` takes none.

**Attacked** by a tester. All 36 dumps ended: within 3.5 s at 40 transactions a second, and within 30 s at 300 on a busy machine, where only 12 to 61% of the service's transactions committed meanwhile.
