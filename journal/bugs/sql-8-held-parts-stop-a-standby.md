# sql-8. Two held parts stop a MariaDB standby, which goes on acknowledging

**Open.** One of its two ways is fixed. `TestNeighboursInAUniqueIndexDoNotStopAStandby` shows the other, and is marked as a known bug. Plain XA stops the standby in the same way. The test has not stopped a MySQL 8.4 standby.

**How it showed.** The standby applied neither of two commits, and could not be promoted. They remain in its relay log.

**Cause.** The standby needs a lock that the primary did not. A held part has it, and that part's outcome is later in the log. One way is the scan of a table with no primary key. The other is the check of a unique key, which locks the next entry of the index. That entry can differ between the servers, since each purges deleted ones in its own time.

**Fix.** With a semi-synchronous standby, `Open` refuses a database that has a table with no primary key. The store looks again every two seconds, and stops voting if it finds one.

**Tests.** `TestAStandbyAppliesPartsThatChangeATableWithNoPrimaryKey` and `TestATableThatIsMadeLaterIsRefusedToo` (`store/mysql`).

**Cost.** Such tables need a key.

**The limit.** The second way, which `TestAStandbyAppliesNeighboursInAUniqueIndexAsWellAsUnderPlainXA` shows. No store can prevent it. Only the first of the two transactions has to be a held part, and the second can be any program's, so holding one part at a time would not help. To refuse every table with a second unique key would refuse most schemas. Nor can the store see it: the primary hears only from the standby's I/O thread, which goes on working. It would need an account on each standby, and could then only stop the service. To keep `XA PREPARE` out of the log would avoid it, but a failover would then lose votes. To log held parts in a replication domain of their own would let an outcome overtake the transaction that waits, but would also let the standby apply two changes to one row in the wrong order, and would not help if both are held parts. The cure is for MariaDB to apply XA transactions differently.
