# part-1103. An old abort that cannot be told holds up a restarted service

**Open.** It is fixed in the stores that Keelwright ships, unless the process dies just as it discards the part. It remains in an application's own, but only if no acceptor in reach has saved the abort.

**How it showed.** In the simulator's seed 13000700110 at `5a6b7b19`, nothing committed for twenty seconds. A group of six had two bad disks and two members down, and the only service had restarted. The fix of [read-3](read-3-a-doubt-timed-out.md) caused it.

Seed 13000000198 at `11818bf8` has the same wait, in two groups of six that each had two bad disks and two members down. The restarted service refused all work while it asked about 16 earlier parts, most of which it had been told to abort.

**Cause.** The store had discarded an aborted part that an acceptor still listed. That looks like a lost commit until the outcome comes, and the group could not give it.

**Fix.** A process that discards such a part also vetoes one of the same transaction, under a name that no service can have (`internal/sdk/aborts.go`). Floors prune that, and no format changes. A check takes the note for the part.

The part's own veto would not do, since a store that has lost a part vetoes it too. Nor would a changed digest, which a client could have vetoed by a lookup. The note is written beside the abort and not before it, since it can queue behind maintenance that waits for the part. The contract has no call that reads a veto without making one, so other stores keep no notes.

**A second fix, for every store.** Seeds 13064000187 and 13077000011 met the wait, each with a prototype of another change, in stores without the note. In the first, a coordinator that was cut off had accepted five commits, and the others aborted them.
Everybody restarted, and three whole disks of six were too few for a ballot. Two of those had been told the aborts, and had kept that only in memory.
So an acceptor now logs an abort that a higher ballot chose when no service had said no, and one disk can tell it again. Nothing waits for that record, and `3970b333` passes over it.
To keep the note as a floor would suit every store, but floors are never dropped.

**Tests.** `TestAStoreThatKeepsNoNotesHearsOfAnAbortAgainWithoutABallot` (`verify/sim`) has the story of those seeds, and the planted bug is `recovered-abort-not-saved`.
`TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied`, in each store. `TestAServiceThatRestartsWorksThoughAnOldAbortCannotBeTold` has a store without the note, and is expected to fail.

**Cost.** One more row for each abort of a part that was held. SQL stores write those in batches.
