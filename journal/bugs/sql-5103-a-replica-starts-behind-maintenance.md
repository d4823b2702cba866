# sql-5103. A replica that starts while maintenance waits for its held part never finishes that part

**Open.** Only a later shard's failure to start is fixed. It breaks T12, and nothing is lost. It remains of [sql-16](sql-16-maintenance-and-a-held-part.md), and the attack on the fix of [lang-4005](lang-4005-a-new-shard-took-others-rows.md) found it.

**How it showed.** A service's only replica was killed with a part held. `VACUUM FULL` or `OPTIMIZE TABLE` of `keelwright_fence` or `keelwright_claim` then waited for that part. The restarted replica waited behind it, and finished the part only once the maintenance was cancelled. `9d016a19` does the same.
Since `0669ed4b`, a later shard's `Start` also failed after ten seconds, at each restart, if the table was `keelwright_claim`.

**Cause.** `claim`, in `internal/sdk/identity.go`, comes before the first review. It reads the cluster's mark by an inspection, which needs the fence, and the slots from `keelwright_claim`. `guardIfNew` read the slots too, before it asked whether the store had been used.

**Fix.** If the slots cannot be read within a second, a store that has an identity is passed over, as it would have been after reading them (`isSurelyOld`). So `Start` returns again.

**What is left.** The replica still waits, until the maintenance is cancelled or a replica that was already running finishes the part. If `keelwright_floor` is locked as well as `keelwright_claim`, a later shard's `Start` still fails, since it cannot tell whether it is new.
There was no time to try a fix. It would keep a copy of the cluster's mark in a table that no part locks, and finish held parts before the slots are read. That mark is what keeps another cluster from deciding those parts, so it cannot simply be skipped.

**Tests.** `TestAShardThatHasBeenServedStartsWhileMaintenanceHasATable` (`verify/e2e/shards`). `TestAReplicaThatStartsBehindMaintenanceFinishesThePartThatItWaitsFor` shows what is left, in a case that is marked as a known bug.

**Cost.** A later shard that has never had a slot reads its slots once more as it starts.
