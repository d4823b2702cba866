# sql-1014. With several replicas, a `Run` that makes both a step and a joined call of one service can fail

**Open.** Nothing wrong is committed.

**Found by** the outside search of the SQL stores.

**How it showed.** With four replicas behind a round-robin balancer, 2 to 8 of 40 such runs failed, with no fault.

**Cause.** There are two. The reservation store takes the lock by which other replicas find some work only if its first call is joined. And in any SQL store, a step that is made while a joined call is under way has no receipt to follow, and its `ErrElsewhere` is not tried again.

**What could fix it.** The ticket could say that the work has begun, and a step could be sent again once the receipt is in. Neither has been tried. To take the lock for every step would cost each one a batch.

**Test.** `TestAJoinedCallIsTurnedAwayFromAReplicaThatLacksItsWork` (`store/postgres/reserve`) has a case that is expected to fail. It shows only the first cause.
