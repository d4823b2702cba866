# open-8. Tables that went back by less than a second were never noticed

**Open.** Every such loss is now found, but the service works for up to a second first, or two if the replica that made the commit is frozen. `TestNoVoteFollowsTheLossOfACommitUnderARunningProcess` shows that.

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
