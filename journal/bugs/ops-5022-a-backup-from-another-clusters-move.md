# ops-5022. After a move was made again in a new cluster, a repair hid a restored target's loss

**Fixed.** It is what [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md) left. The outside search of the operator's tools suspected it from the code.

**How it showed.** Two PostgreSQL shards were restored to before a move, into a new cluster, with `KEELWRIGHT_STORE_MOVE`. They took bookings, and the move was made again. The target was then restored from a backup of the old cluster's move, which took that setting again, and a generation. The repair named no loss, and `Await` confirmed 44 of 75 bookings whose rows no shard had. With the backup from before the move, the repair named the slots, and `Await` failed.

**Cause.** A move's least generation rises with the shards' tenures, and a new cluster counts those afresh. So both moves gave the slots the same generation. If the old cluster had seen more restores, its move even seemed the later.

**First fix.** A generation got the time of its move, and the time broke a tie. The loss stayed hidden if the command's clock was earlier at the second move than at the first.

**Fix.** A move counts only if both ends name it alike, and the name is random. [The journal](../names-of-moves.md) has the design.

**Moves of `3970b333`.** It kept no link between moves. If it made both, with a wrong clock, and also passed the slot on, only their times could be compared. Now such a record counts only at a shard that has never been restored.

**Tests.** `TestARepairSeesAMissedMoveOfAnotherClusterWhateverItsCountAndName` (`internal/shard`), `TestARepairTrustsNoTimeOfAHeirThatHasBeenRestored` (the same), `TestABackupFromAnotherClustersMoveIsNotTakenForOneOfItsRepeat` (`verify/e2e/shards`), and the model `Pasts` (`verify/model/shards`).

**Cost.** Where two pasts meet, a repair may name slots as lost whose owner has all its rows. It deletes none for that.
