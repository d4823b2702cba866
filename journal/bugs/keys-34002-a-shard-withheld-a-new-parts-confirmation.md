# keys-34002. After a repair, a shard once would not confirm a new part

**Open.** It was seen in one run of seven of `TestAFormerOwnerThatIsRestoredDoesNotConfirmTheChangesOfAnEmptiedSlot`, on a machine with ten times its load. It was not traced, and no test shows it at will.

**How it showed.** `Await` gave `ErrCannotTell` for a part that had committed after `shard repair`. That withholds an answer, and gives no wrong one.

**Likely cause, by reading.** `noteForsaken` (`internal/shard/host/losses.go`) sets the shard's stamp one above its count of moves, before the order that adds that move has committed. If the upkeep's `renewStamp` comes in between, it puts the lower count back until its next round, and a part that is stamped meanwhile is never confirmed.

**Workaround.** Look at the row, as for any `ErrCannotTell`.
