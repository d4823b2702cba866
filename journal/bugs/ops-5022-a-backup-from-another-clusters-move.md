# ops-5022. After a move was made again in a new cluster, a repair hides a restored target's loss

**Open.** It is what [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md) left. The outside search of the operator's tools suspected it from the code.

**How it showed.** Two PostgreSQL shards were restored to before a move, into a new cluster, with `KEELWRIGHT_STORE_MOVE`. They took bookings, and the move was made again. The target was then restored from a backup of the old cluster's move, which took that setting again, and a generation. The repair named no loss, and `Await` confirmed 44 of 75 bookings whose rows no shard had. With the backup from before the move, the repair named the slots, and `Await` failed.

**Cause.** A move's least generation rises with the shards' tenures, and a new cluster counts those afresh. So both moves gave the slots the same generation.

**What was considered.** No fix was built, since none is small.

- To count the clusters that a store has joined needs a new field in a shard's table. It also fails if one backup is taken to two clusters in turn.
- To refuse such a backup would keep an operator from what may be the only one.
- A source could keep the random name of the move by which it gave a slot away, and a repair could compare it with the target's. That would tell any two pasts apart, but changes the records and the tables.

A backup of every shard after each move, as the guide asks, leaves no reason to use the older one.

**Test.** `TestABackupFromAnotherClustersMoveIsNotTakenForOneOfItsRepeat` (`verify/e2e/shards`), whose second case is expected to fail.
