# open-8. Tables that went back by less than a second were never noticed

**Partly open,** since a cheaper form of the fix for one group is left to try. That part had been called a limit. Verdict of a second reading (model-labelled): confirmed with several groups, and a trade-off with one, where the fix that was built broke P4 on long links.
Its test is `TestNoVoteFollowsTheLossOfACommitUnderARunningProcess` (`internal/protocol`).

[Rewriting a SQL store's tables counts as a failover](#rewriting-counts-as-a-failover), so no vote follows it. A loss that shows no such sign is found too, but the service works for up to a second first, or two if the replica that made the commit is frozen.

**How it showed.** The review of the limits put PostgreSQL's rows back under a running service.

**Cause.** A store that counts its failovers was not asked about commits, and had lost no mark. A first fix looked for two commits in every 20 ms, which missed shorter losses, and those of a replica that died.

**Fix.** A mark covers a commit only if the store still has that once the mark is written (`participant/watch.go`). A process looks for its own commits with its next mark, and for its replicas' when the acceptors list them. When a replica dies, the next one looks at once. A part that is found held is looked for again. Only the embedded store is exempt, since nobody else can write to it.

To treat these lists as a newcomer does would have refused keys for a moment at each of another replica's aborts. So a missing part holds nothing up until it is known to have committed.

**The attempt at the rest** is `3fc22921`. Once a part is durable, its process asks a majority of every group for their lists, raises its mark, looks for all that is listed, and only then votes. The lists come while the part is being shown. The marked test passed. It was not kept, because it broke P4.

| script | seeds that broke P4 without it | with it |
| --- | --- | --- |
| A coordinator dies, at a round trip of 600 ms | 0 of 30 | 29 of 30, with locks of up to 9 s |
| A handler hangs, with syncs of about 200 ms | 1 of 20 | 3 of 20 |

Seven more of those 20 ended at a flaw of the trial, which let a part vote before its sync. It also fetches whole lists for each batch of votes. To send only what is new, with `Shown`, would cost less, and was not built.

**What no fix can do.** Let one replica commit through a second group, and die, while that group is cut off. The tables are then put back to before that commit. The other replica and the first group see exactly what they would if it had never been made.
So with several groups, either such a service votes on tables that lack a commit, or it stops whenever any group is away. With one group a fix is possible, but it must hear a majority and then read the store before each vote, and before each reply of a step.

**Tests.** `TestALostCommitIsFoundThoughItsTablesWentBackByAMoment`, `TestALostCommitIsFoundThoughAnotherReplicaAppliedIt`, and `TestAProcessFindsThatItsStoreHasLostACommit`, which again allows one second. The planted bugs are `shared-store-trusted`, `own-commit-unwatched` and `held-part-watched-once`.

**Cost.** One `Confirm` for each commit, or two with several replicas, off the commit's path. The SQL stores answer up to 256 in one inspection. Each acceptor sends one replica the last two seconds' ids, every second. In one run each of `postgres.toml` at 200 bookings a second, a booking took 6% more CPU and 15% more bytes. On four saturated cores, `hot-rows.toml` committed 5,003 bookings where it had committed 7,734. Both figures include [part-1103](part-1103-an-untold-abort-holds-up-new-work.md)'s notes, and the other fixes between 848cb6a7 and e0fb433a.

## Rewriting counts as a failover

The acceptors need not be asked if the server can say that the tables were rewritten. It keeps something about them that no copy carries, which the stores call a stamp. A new stamp raises the count of failovers, and [the check for those](../a-failover-is-a-start.md) does the rest.

| store | stamp | read by | cost |
| --- | --- | --- | --- |
| PostgreSQL | `xmin` of the identity's row, and of its copy in the register | each opening, each vote and each inspection | No round trip. One more statement for a handler's part, 12 for 11, and for an inspection. |
| reservations | `xmin` of the row of `keelwright_format` | each batch, inside its procedure | No statement. |
| MySQL | the tablespace ids and creation times of the fence, the floors and the claims | each survey | One query in a survey. `TRUNCATE` anywhere now causes one. |
| MariaDB | InnoDB's ids of those tables | each survey | The same. |

MySQL and MariaDB keep nothing about a row, so a trigger on `keelwright_format` refuses `DELETE` and `REPLACE`. That makes format 5, to which `Open` migrates. With a binary log it takes `log_bin_trust_function_creators` once, or an administrator.

| tried or considered | why not |
| --- | --- |
| Check only as a part opens. | A restore by `DELETE` waits for no transaction, so it can commit under a handler. |
| After a handler, read the floors. | Before the vote the handler's role may not read them. After it, a `VACUUM FULL` that waits for the part is in the way. |
| The identity's row in the reservation store | Every replica rewrites it every five seconds. Its log already shows the loss of what a replica has seen, but not an idle replica the loss of another's commit. |
| `information_schema.innodb_tables` in MySQL | It failed with a lock time-out while an `ALTER` of any other table was waiting. |
| The trigger on the identity's row | To make it would wait for the held parts, which only a running service can finish. |
| `performance_schema`'s count of deletes | It rises before the restore commits, so the check could pass too soon. |

**The limit** is a loss that changes no stamp: a server resumed from a snapshot under open connections, a restore that writes only the rows which differ or leaves the stamped tables out, and `TRUNCATE` in a shared tablespace of MySQL's.
In MySQL and MariaDB only a vote is sure to notice, so a step of a busy store may still read the restored rows. `OPTIMIZE` of a stamped table counts there too, needlessly.

**Tests.** `TestNoVoteFollowsARestore` in all three stores, `TestEveryCallThatRestsOnTheTablesNoticesARestore`, `TestAnIdleReplicaNoticesARestore`, `TestARestoreThatNoServiceWouldNoticeIsRefused` and `TestTablesOfFormat4AreMigratedWhileAPartIsHeld`.
