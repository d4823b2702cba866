# ops-5011. A repair deleted the only copy of an emptied slot, which a backup had as a leftover

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** A move's source was dumped between the switch and the deletion. The target lost the slot, and the dump was restored to get its rows back. `shard repair` deleted them without `--discard`.

**Cause.** A leftover has the digest of the rows that may go. The first repair had cleared that, and the restore brought it back.

**Fix.** Before it settles any slot, a repair clears the digest of each leftover whose slot has been emptied, or has been moved after a restore (`Survey.Sparing`).

**Test.** `TestARestoredLeftoverIsKeptIfItsSlotHasBeenEmptied` (`verify/e2e/shards`).

**Cost.** If a move of a slot that was once emptied is cut short, a repair asks for `--discard` where it did not. `shard add` still clears such rows by itself.
