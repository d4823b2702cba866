# ops-5004. A move's source that was restored from an abandoned past confirmed rows that no shard had

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** Every shard went back to before a move, which was then made again. The first shard was later restored from a backup of the first move. The repair named no loss, and `Await` confirmed 74 bookings, of which 35 were in no shard.

**Cause.** The receipts came back with the source. The repair took the heir's later generation to follow from the move that the backup knew of.

**Fix.** Before a restored shard's doubt ends, it is marked as the former owner of an emptied slot is, in two more cases.

- A slot that it had given away has been moved since some restore (`Survey.Warning`). The generation shows that, because of [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md)'s fix.
- The repair takes a slot from it, and its backup is older than an earlier restore of the same shard (`Self.Forsakes`). [shard-5101](shard-5101-giving-way-to-an-abandoned-move.md) widened this.

**Test.** `TestAFormerOwnerThatIsRestoredFromAnAbandonedPastConfirmsNothingOfIt` (`verify/e2e/shards`).

**Cost.** In those cases `Await` says that it cannot tell, for all of the shard's earlier transactions, even if nothing is lost. That can follow a second restore from one backup, or a first restore if `9d016a19` made the move and the slot has moved on since.
