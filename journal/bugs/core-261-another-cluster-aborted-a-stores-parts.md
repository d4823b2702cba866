# core-261. Another cluster aborted a store's committed parts

**Fixed.** Each part names its cluster, and a store counts its moves; see [the rule for stores](../store-identity.md). The tests are `TestAStoreThatHasMovedRefusesTheClusterThatItLeft` and `TestAPartInAStoreThatNamesNoClusterNeedsAnOperatorsWord`. What follows describes the state before that.

**How it showed.** A tester of the core found it, on real processes. A service was killed, and started once with another cluster's profile. That cluster aborted the parts that it held,
although their clients had been told *committed*. Nothing was logged. It happened in six runs of six, if that cluster had one acceptor or one was away.

**Cause.** Nothing tied a store or an id to its cluster. An acceptor that may have missed a series decides its transactions like any others.

**Fix.** With its first mark, a process writes two floors in its store: that it has a cluster, and which (`internal/sdk/cluster.go`). With another cluster's profile it stops, before it lists any part.
`KEELWRIGHT_STORE_MOVE` lets one store into one other cluster. The clusters of `keelwright dev` and `keelwrighttest` obey those floors and write none, so tests can share a database.

**Test.** `TestAStoreIsServedInAnotherClusterOnlyOnAnOperatorsWord` (`cmd/keelwright`).

**Cost.** One more read of the store at each start. Moving a store, or trying a copy of it in another cluster, now takes that setting.

**What is open.** A store is protected only once this build has served it, since an earlier one left no sign of its cluster. And floors only rise, so after a move it still accepts the cluster that it left:
`TestAStoreThatHasMovedRefusesTheClusterThatItLeft` (`cmd/keelwright`) is expected to fail. Counting the moves in a third floor would close that, and was not tried.

**Rejected.** Letting a store move by itself whenever it holds nothing. A live database that is idle for a moment would be taken, and its next parts aborted.

**Attacked** by a tester, with all five kinds of store, new and upgraded. Another cluster was refused each time. They found core-262 and core-263, and lost commits by leaving a copy's `KEELWRIGHT_STORE_MOVE` set and then opening its original.
The word now says how many parts may be aborted, so one that was given for an idle store does not open a store that holds any.
