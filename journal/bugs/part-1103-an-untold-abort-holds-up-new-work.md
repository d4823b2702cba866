# part-1103. An old abort that cannot be told holds up a restarted service

**Open.** It is fixed in the stores that Keelwright ships, unless the process dies just as it discards the part. It remains in an application's own.

**How it showed.** In the simulator's seed 13000700110 at `5a6b7b19`, nothing committed for twenty seconds. A group of six had two bad disks and two members down, and the only service had restarted. The fix of [read-3](read-3-a-doubt-timed-out.md) caused it.

Seed 13000000198 at `11818bf8` has the same wait, in two groups of six that each had two bad disks and two members down. The restarted service refused all work while it asked about 16 earlier parts, most of which it had been told to abort.

**Cause.** The store had discarded an aborted part that an acceptor still listed. That looks like a lost commit until the outcome comes, and the group could not give it.

**Fix.** A process that discards such a part also vetoes one of the same transaction, under a name that no service can have (`internal/sdk/aborts.go`). Floors prune that, and no format changes. A check takes the note for the part.

The part's own veto would not do, since a store that has lost a part vetoes it too. Nor would a changed digest, which a client could have vetoed by a lookup. The note is written beside the abort and not before it, since it can queue behind maintenance that waits for the part. The contract has no call that reads a veto without making one, so other stores keep no notes.

**Tests.** `TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied`, in each store. `TestAServiceThatRestartsWorksThoughAnOldAbortCannotBeTold` has a store without the note, and is expected to fail.

**Cost.** One more row for each abort of a part that was held. SQL stores write those in batches.
