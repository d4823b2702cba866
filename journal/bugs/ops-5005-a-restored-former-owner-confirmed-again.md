# ops-5005. A former owner that was restored confirmed an emptied slot's changes again

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** A repair emptied some slots, and their former owner was then restored from before the move. The next repair stopped to ask for `--discard`. Then, and before that repair, `Await` confirmed 75 bookings, of which no shard served 36.

**Cause.** The restore took the shard's mark away, and the repair put it back only as its last step. It did not do even that if the backup had the mark of an earlier loss.

**Fix.** `Await` confirms nothing at a shard that is in doubt, and the mark is saved before the doubt ends. The shard saves it itself when it gives up a slot that has been emptied. For a slot that the backup had already given away, the repair tells it first.

**Tests.** `TestAFormerOwnerThatIsRestoredDoesNotConfirmTheChangesOfAnEmptiedSlot` and `TestAFormerOwnerThatIsRestoredIsToldAgainOfASecondLoss` (`verify/e2e/shards`).

**Cost.** Between a shard's restore and its repair, `Await` fails for its parts. Each restore of an emptied slot's former owner ends the confirmation of all that it had applied until then.
