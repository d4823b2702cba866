# sql-335. In MariaDB, a part that was held across a restart committed without its full-text entries

**Closed.** The vote reads the transaction's metadata locks, and refuses a write to such a table in any database. The mark is withdrawn. The test is `TestNoPartIsHeldThatARestartWouldLeaveOutOfASearch`. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

Found by a tester of the Go client, on real processes.

**How it showed.** A handler inserted into a table with a `FULLTEXT` index. The server was killed while the part was held, and somebody searched the table before the commit. No search found the row afterwards, and the next insert failed with a duplicate key.

**Cause.** InnoDB keeps a transaction's changes to such an index in memory until the commit. After a restart it rebuilds them from the committed rows, once, at the table's first use.

**Fix.** `checkIndex` (`store/mysql/fulltext.go`) refuses a write that may change such an index, unless the table's comment has `keelwright:trusted`. Its owner then rebuilds the index after a restart.
The store cannot do better. It cannot keep other readers from the table until the commit, and does not know which rows a recovered part wrote. A rebuild needs `ALTER`, and stops the table's writers.

**Test.** `TestAPartThatIsHeldAcrossARestartIsNotMissingFromASearch` (`store/mysql`). The tables of the other tests of searches now have that comment.

**Cost.** A service that writes such text in its transactions is refused until it moves that text or adds the comment.

**What that left open.** With the comment, the server's fault remains (`TestATrustedTableIsNotMissingFromASearchAfterARestart`). So it does for a cascade from another database, which the store does not follow (`TestACascadeIntoAnotherDatabaseSpoilsNothing`; see [sql-332](sql-332-a-rollback-left-a-full-text-index-changed.md)). Both tests are expected to fail.
