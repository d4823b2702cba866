# core-123. One member's commit holds up a majority that has none

**The price of an odd group,** and a known issue. `TestACommitThatARestoredStoreContradictsWaitsOnlyForTheMissingAcceptor` shows how the wait ends. It is a miss against P4, and a case of [core-14](core-14-a-contradicted-majority-waits.md). No outcome changes. A group of three is not affected.

**How it shows.** Simulator seed 2055000331, when it was found. Of five acceptors one is away, one has a commit in ballot 0, and three have nothing. A restored store vetoes, and the other service keeps its locks until the fifth is back.

**Cause.** Those three and the veto are a quorum for the abort. But a leader that has also heard the fourth takes the veto for a contradiction, and waits.

**Tried, and undone.** 27abe485 had the leader forget that commit, and go on as if only the three had answered. Somebody else then broke it.
Let three members save the commit, and the client be told. One goes away, one comes back with a silently old disk, and a store is restored. Those in reach have just what they have above.
With every member in reach answering at once, and each choice of members and coordinator, the told commit was aborted in 180 runs of 180. Without the change it was in 90, where the three answered before the fourth. In the other 90 it waited, and then committed.
An old disk beside a restored or lying store is [beyond the guarantees](../../docs/concepts/guarantees.md#assumptions), and so those 90 remain. But a wait is a lesser harm than a lost commit.

**Why no rule can end the wait safely.** To abort loses the commit in that history. To commit is wrong in a third, which is within the guarantees: the fifth and two of the three saved an abort in a higher ballot, the store vetoed honestly, and those two disks are old.
Nor can the rule be kept for members that have not restarted, since one that was resumed from a snapshot of its memory looks the same.

**Tests.** `TestAMajorityWithoutTheCommitOutweighsAMemberThatHasIt` (`internal/protocol`) is expected to fail. `TestAVetoDoesNotOutweighACommitThatTheLeaderHasHeardOf` fails with 27abe485, and a planted bug puts its rule back.
The simulator does not excuse this wait, so a search of new seeds can meet it.
