# ops-4002. After a move was made again, a repair hid a restored target's loss

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** Every shard was restored to before a move, took bookings, and moved the slots again. The target was then restored from a backup of the first move. The repair named no loss, and `Await` confirmed rows that no shard had.

**Cause.** Both moves gave the slots the same generation.

**Fix.** A move's least generation rises with the number of the shards' restores; [shard-5103](shard-5103-a-move-to-fewer-shards.md) corrected how those are counted. A move that `9d016a19` has made twice stays as it is.

**Test.** `TestABackupFromAnUndoneMoveIsNotTakenForOneOfItsRepeat` (`verify/e2e/shards`).

**Cost.** None.
