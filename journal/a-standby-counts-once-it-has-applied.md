# A standby counts once it has applied

In MariaDB and MySQL, the primary hears only from a standby's I/O thread. Four bugs came of trusting that. The standby may never apply what it has acknowledged ([sql-8](bugs/sql-8-held-parts-stop-a-standby.md),
[limit-11](bugs/limit-11-a-standby-that-does-not-apply.md)), it may filter it out ([sql-403](bugs/sql-403-a-standby-with-a-filter.md)), and the primary may stop waiting with no trace ([open-3](bugs/open-3-a-kill-that-is-counted-early.md)).

## The rule

Each answer of the store already [ends with a write](sql-failover.md#read-and-then-write). That write now carries a ticket, which is made of the primary's id and its `UUID_SHORT()`, and drawn after all that the answer rests on.
The store answers once a standby shows that ticket or a later one. The standby must then replicate from this primary, have its SQL thread running, sync its files, and have no filter. The count of `KILL` statements is no longer needed.

The ticket is a second row of `keelwright_flush`. A third has the last one that was found applied, [for the outbox](bugs/sql-3102-the-outbox-counted-a-stopped-standby.md). Earlier releases ignore both, so no format changes.

## Options

Only the chosen ones were built.

| question | option | why not |
| --- | --- | --- |
| What shows that a standby works? | Check its SQL thread now and then. | In sql-8 the thread shows as running for nine minutes before it gives up, and every commit of that time would be lost. |
| | Compare positions in the log. | They do not say whose log it is, and MySQL's parallel applier moves them only at its checkpoints. |
| | Compare the count that the write already raises. | A standby that has been promoted raises its own. |
| Where are the standbys? | `SHOW REPLICAS` on the primary. | In MySQL its privilege also lets the user read every database's log, and in MariaDB turn replication off. The addresses are often not ones that a service can reach. |
| | An option of `Open`. | `OpenDB` takes none, and each new standby would need a restart of every replica. |
| | A parameter of the data source name. | The driver sends an unknown one to the server, so the same name would fail in the application's other pools. |

So the operator lists them in a table of the service's database. It needs no grant, it replicates, and it can be made before an upgrade.

## Cost

A deployment with a standby must make that list, and its services must be able to reach the standbys. A standby that is behind or has stopped now stops the service, unless another counts. The service can go no faster than a standby applies.

This is `-bench Parts/standby/commit` on MariaDB, in milliseconds for each part. The two versions ran alternately on three busy cores, and the standby shared the primary's disk.

| run | before, 1 caller | after, 1 caller | before, 16 callers | after, 16 callers |
| --- | --- | --- | --- | --- |
| 1 | 11.6 | 13.3 | 4.2 | 4.7 |
| 2 | 11.7 | 16.9 | 4.4 | 8.8 |
| 3 | 26.3 | 24.9 | 5.8 | 8.9 |

## What is left

A standby that has lost rows in a way that leaves no trace still counts. Somebody may have deleted them there, or skipped an event, or had a filter on it only while no vote rested on it. Those all look like a sound standby, short of comparing every table.
