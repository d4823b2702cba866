# ops-5022. After a move was made again in a new cluster, a repair hid a restored target's loss

**Partly open.** It now takes a clock that is wrong by more than the time between the two moves. It is what [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md) left. The outside search of the operator's tools suspected it from the code.

**How it showed.** Two PostgreSQL shards were restored to before a move, into a new cluster, with `KEELWRIGHT_STORE_MOVE`. They took bookings, and the move was made again. The target was then restored from a backup of the old cluster's move, which took that setting again, and a generation. The repair named no loss, and `Await` confirmed 44 of 75 bookings whose rows no shard had. With the backup from before the move, the repair named the slots, and `Await` failed.

**Cause.** A move's least generation rises with the shards' tenures, and a new cluster counts those afresh. So both moves gave the slots the same generation. If the old cluster had seen more restores, its move even seemed the later.

**Fix.** A generation also has the time of its move, in bits that were always 0 (`internal/shard/generation.go`). No move lowers it, so a clock that jumps changes nothing within one past.
The count still orders generations, and the time breaks a tie. If some shard knows of a move that is later in time than the one with the highest count, the repair takes the slot for emptied. Until then `Await` fails.

**What else was considered.**

- To order by time alone would let a wrong clock bring ops-4002 back. To put the time in the count would overflow `Table.Moves`, which stores keep in 32 bits.
- A hash of the cluster makes two pasts differ, but half of the time the abandoned one seems the later.
- To count the clusters that a store has joined is not enough, though a shard now does that too. It fails if one backup is taken to two clusters in turn, or if the old cluster saw more restores.
- To refuse such a backup would keep an operator from what may be the only one.

**What remains.** The loss can still be hidden if the command's clock showed an earlier time at the second move than at the first, or if `9d016a19` made the second.
A source could keep the random name of each move, for a repair to compare with the target's. That needs no clock, but changes the records and the tables.

**Tests.** `TestABackupFromAnotherClustersMoveIsNotTakenForOneOfItsRepeat` (`verify/e2e/shards`), and those in `internal/shard/generation_test.go`, where the case of the wrong clock is expected to fail.

**Cost.** Where two pasts meet, a repair may name slots as lost whose owner has all its rows. It deletes none for that. A redirect names a longer number.
