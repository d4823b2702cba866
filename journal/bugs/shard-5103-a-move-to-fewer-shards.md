# shard-5103. A move that was made again to fewer shards got the same generation, and a repair hid a loss

**Fixed.** The check of the fix of ops-5004 found this hole in that of [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md).

**How it showed.** A service grew to four shards, which all went back to before that. It then grew to two, and the second was restored from a backup of the first move. The repair named 256 slots as lost, and not the other 256, which had held 40 of the 82 lost bookings.

**Cause.** That of [shard-5102](shard-5102-a-new-shard-counted-as-a-restore.md): four new shards counted as much as two restored ones.

**Fix.** The same. The sum can still fall if a move leaves out a shard that has been restored, and the move's time then shows the loss, as in [ops-5022](ops-5022-a-backup-from-another-clusters-move.md).

**Test.** `TestAMoveCountsRestoresAndNotShards` (`internal/shard`).

**Cost.** None.
