# sql-8. Two held parts stop a MariaDB standby, which goes on acknowledging

**Fixed.** MariaDB's standby can still stop, as it does under plain XA, but no vote rests on it afterwards. That it then stops the service is [sql-3101](sql-3101-a-stopped-standby-stops-the-service.md). The search of the SQL stores found it.

**How it showed.** The standby applied neither of two commits, nor twenty later ones that were confirmed, and could not be promoted with them.

**Cause.** The standby needs a lock that the primary did not. A held part has it, and that part's outcome is later in the log. One way is the scan of a table with no primary key. The other is the check of a unique key, which locks the next entry of the index. That entry can differ between the servers, since each purges deleted ones in its own time. The store saw only the acknowledgements, which went on.

**Fix.** With a semi-synchronous standby, the store refuses a table with no primary key. And [a standby counts only once it has applied a change](../a-standby-counts-once-it-has-applied.md). So the part that stops it gets no vote. The part that was held is still held there, and its commit is not reported as applied, so it is committed again after a failover.

**Rejected.** Nothing that we found keeps the standby from stopping. The second transaction can be any program's, so holding one part at a time would not help. To refuse every table with a second unique key would refuse most schemas. To keep `XA PREPARE` out of the log would lose votes in a failover.

**Tests.** `TestAStandbyThatStopsAtNeighboursInAUniqueIndexHasEveryVote`, `TestAStandbyAppliesPartsThatChangeATableWithNoPrimaryKey` and `TestAMigrationThatOpenWouldRefuseStopsTheVotesAtOnce` (`store/mysql`). The search's script was rerun in a copy that lists the standby and allows the refusals.

**Cost.** Such tables need a key. When its only standby stops, the service votes no until an operator rebuilds that or goes on without it.
