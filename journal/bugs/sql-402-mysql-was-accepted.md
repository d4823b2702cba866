# sql-402. MySQL was accepted, and is not safe

**How it showed.** On 8.4.2, one transaction's `@tenant` was written into the next one's row. The store passed 81 of 85 conformance cases there. A frozen replica kept its locks, and once in 31 runs prepared work was not listed after a crash, for a reason that is not known.

**Cause.** The store skipped on MySQL the checks that only MariaDB could make, and no test ran there.

**Fix.** `Open` refuses MySQL, and its branches are deleted. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestMySQLIsRefused` (`store/mysql`). A real 8.4.2 was refused too.
