# sql-402. MySQL was accepted, and was not safe

**How it showed.** On 8.4.2, one transaction's `@tenant` was written into the next one's row. The store passed 81 of 85 conformance cases there. A frozen replica kept its locks, and once in 31 runs prepared work was not listed after a crash.

**Cause.** The store skipped on MySQL the checks that only MariaDB could make, and no test ran there. The missing work had been rolled back by MySQL's recovery, which loses
prepared transactions whose names differ in format. The store used two formats.

**Fix.** `Open` first refused MySQL. It now accepts 8.4, with every check, and with names that the recovery always finds. See [mysql.md](../mysql.md).

**Tests.** `TestACrashLosesNoVoteWhateverNamesOtherTransactionsHave`, and the rest of `store/mysql` with `-mysql`.
