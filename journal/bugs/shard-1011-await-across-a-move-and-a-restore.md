# shard-1011. After a restore across a move, `Await` misjudges what was lost

**Open.** The outside search of the shards found it.

**How it showed.** With the source restored, it called a change lost that the new owner had. With the target restored, it confirmed a change that no shard had.

**Cause.** A move carries a part's rows, and leaves its receipt behind.

**What is left.** A shard without the receipt now says that it cannot tell whether the changes had moved. The false confirmation remains: a receipt names no slot, so the source cannot tell which of its parts an emptied slot had.

**Test.** `TestAwaitDoesNotConfirmAChangeThatItsNewOwnerHasLost` (`verify/e2e/shards`).
