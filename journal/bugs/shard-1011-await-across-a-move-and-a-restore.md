# shard-1011. After a restore across a move, `Await` misjudges what was lost

**Fixed.** The outside search of the shards found it.

**How it showed.** With the source restored, it called a change lost that the new owner had. With the target restored, it confirmed a change that no shard had.

**Cause.** A move carries a part's rows, and leaves its receipt behind.

**Fix.** A shard without the receipt says that it cannot tell whether the changes had moved. So does one with the receipt, once a repair has told it that a slot which it gave away was emptied. It then stamps each new part with the number of its moves, and confirms those. Before the repair, `Await` itself reads the tables of the shard's heirs, and fails if one lacks a slot. It waits for an heir that does not answer, since that one may have been restored.

That left the two errors different only in their text, and a shard never said "lost". Now one matches `ErrLost` and the other `ErrCannotTell`, and the agent passes that on to each library.
"Lost" needs proof (`internal/client/lost.go`). Every shard must lack a receipt that it would still have kept, and every move of every slot must still be recorded by its source. A receipt comes before any move of its rows, so a shard that remembers the move remembers the receipt.
A commit that only one of its shards has lost is "cannot tell", since to make it again would double the rest. So is any lost commit of a service that has had a slot emptied, a shard restored across a move, or a move by `3970b333`.
The proof is sought only after `Await` has failed, and takes two questions for each shard.

We rejected keeping each part's slots from the start. That would say exactly what was lost, but a move reads every claim of its slots while they are closed.

**Tests.** `TestAwaitCallsACommitLostOnlyIfNoShardCanHaveIt`, `TestAwaitDoesNotConfirmAChangeThatItsNewOwnerHasLost`, `TestAwaitDoesNotConfirmAChangeWhoseRestoredHeirIsSilent`, `TestAwaitConfirmsAChangeOnceItsHeirIsBack` and `TestAFormerOwnerConfirmsOnlyWhatCannotHaveBeenLostWithItsHeir` (`verify/e2e/shards`).

**Cost.** `Await` of a split service reads the tables of the part's shard and its heirs, so it waits while one of those is down, even for a part from after the move. For a client's own commits it reads them once a second, which assumes that a restore takes longer. After a loss, a former owner keeps one more row for each part, and confirms none from before the repair, not even in slots that it still has.
