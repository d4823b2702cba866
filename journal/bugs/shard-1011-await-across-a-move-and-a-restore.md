# shard-1011. After a restore across a move, `Await` misjudges what was lost

**Fixed.** The outside search of the shards found it.

**How it showed.** With the source restored, it called a change lost that the new owner had. With the target restored, it confirmed a change that no shard had.

**Cause.** A move carries a part's rows, and leaves its receipt behind.

**Fix.** A shard without the receipt says that it cannot tell whether the changes had moved. So does one with the receipt, once a repair has told it that a slot which it gave away was emptied. It then stamps each new part with the number of its moves, and confirms those. Before the repair, `Await` itself reads the tables of the shard's heirs, and fails if one lacks a slot. It waits for an heir that does not answer, since that one may have been restored.

The search's own script makes a change again after any error of `Await`, without a look at the key's owner, and so still doubles one that was kept. The error differs from that of a loss only in its text.

We rejected keeping each part's slots from the start. That would say exactly what was lost, but a move reads every claim of its slots while they are closed.

**Tests.** `TestAwaitDoesNotConfirmAChangeThatItsNewOwnerHasLost`, `TestAwaitDoesNotConfirmAChangeWhoseRestoredHeirIsSilent`, `TestAwaitConfirmsAChangeOnceItsHeirIsBack` and `TestAFormerOwnerConfirmsOnlyWhatCannotHaveBeenLostWithItsHeir` (`verify/e2e/shards`).

**Cost.** `Await` of a split service reads the tables of the part's shard and its heirs, so it waits while one of those is down, even for a part from after the move. For a client's own commits it reads them once a second, which assumes that a restore takes longer. After a loss, a former owner keeps one more row for each part, and confirms none from before the repair, not even in slots that it still has.
