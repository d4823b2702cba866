# core-4404. A lock stayed held beside a damaged log and a member that had never run

**Fixed.** A full run of the tests found it. It is the cost of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md)'s first fix, as [core-4402](core-4402-a-first-start-beside-an-emptied-disk.md) is.

**How it showed.** One acceptor of three was down, one had set its damaged log aside, and the third started for the first time. A committed part was still held after 30 s, in 1 of 24 runs on a busy machine.

**Cause.** The test means to damage the log's last batch, which looks like a torn write. It copied a running log, and now and then another batch had followed the commit's. The damage was then noticed, and the member began a new disk. With a pause before the copy, that failed at once.

Neither member in reach then knows the service's store. A service claims its name at every start, and a new disk offers no name that it does not know until it has met every member. So the store is not accepted, and cannot stand in for the absent member. With that guard taken out, the lock was released.
It takes a member that has not met its group since the service first ran. The wait ends when the absent member returns, and the part is then applied.

**Why it first stayed.** The two cannot tell this from a history in which the absent member and the lost disk gave the name to another store, perhaps on an operator's word, and this store's vetoes would then be false.

| option | why not |
| --- | --- |
| Accept a store that holds one of this cluster's parts. | So does a store that has been replaced. |
| Read the name from what is left of the damaged log. | The rest may have given it to another store, or have the marks that show this one to be a backup. It would turn a known loss into a silently old disk, where guard-3103 is open. |

Neither was built.

**Fix.** The guard is gone. No store begins work before [a wide quorum has saved its name](../a-name-takes-a-wide-quorum.md), so the absent member and the lost disk cannot have let another work.

**Tests** (`internal/server`). `TestAFlippedBitInAnEarlierBatchKeepsNoLock` and `TestAFlippedBitInTheLastBatchUndoesNoCommit`. Only a store from before an upgrade can now commit beside a member that has never run, so they give theirs the note that it would have.
