# sql-1014. With several replicas, a `Run` that makes both a step and a joined call of one service can fail

**Partly open.** Nothing wrong is committed.

**Found by** the outside search of the SQL stores.

**How it showed.** With four replicas behind a round-robin balancer, 2 to 8 of 40 such runs failed, with no fault.

**Cause.** There are two. The reservation store takes the lock by which other replicas find some work only if its first call is joined. And in any SQL store, a step that is made while a joined call is under way has no receipt to follow, and its `ErrElsewhere` is not tried again.

**Fix.** Such a step now counts as a conflict, so `Run` tries again. In the reservation store, a step of any try but the first takes the lock. With that, none of the runs failed in the script that first showed the bug.

**What remains.** In a first try, a joined call after a step can still run at another replica of a reservation store. That try is discarded and repeated, and the script reports it. To take the lock for every step would cost each one a batch.

**Tests.** `TestRunTriesAgainWhenAStepMissesTheReplicaOfAJoinedCall` (`keelwrighttest`), and `TestAJoinedCallIsTurnedAwayFromAReplicaThatLacksItsWork` (`store/postgres/reserve`), whose last case is marked.
