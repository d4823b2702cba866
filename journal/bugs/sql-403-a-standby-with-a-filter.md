# sql-403. A MariaDB standby with a replication filter could be promoted without its commits

**Open.** A filter that is still there is refused. `TestNoStandbyIsServedWithoutTheCommitsThatARemovedFilterLeftOut` shows the rest, and is marked as a known bug.

**How it showed.** It was found by reading. The test then showed a commit missing from the promoted standby.

**Cause.** The standby acknowledges what it receives, and filters it afterwards. The primary cannot see that.

**Fix.** The filter's variables outlast a promotion, so the store gives no vote or answer on a server that has any. A filter that was removed first, or that is on a named connection, cannot be seen. If it left out the store's tables, the server is found to be [an old copy](../store-identity.md). See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestAStandbyWithAReplicationFilterGivesNoAnswersOncePromoted` (`store/mysql`).
