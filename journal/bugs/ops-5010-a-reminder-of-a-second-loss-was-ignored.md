# ops-5010. A former owner that remembered one loss ignored the reminder of a later one

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** Two shards lost their slots at different times, and the first shard was then restored from between the two losses. After the repair, `Await` confirmed bookings that no shard had.

**Cause.** A shard dropped a reminder if its store had the mark of any loss.

**Fix.** That of [ops-5005](ops-5005-a-restored-former-owner-confirmed-again.md), which raises a restored shard's mark whether or not it has one.

**Test.** `TestAFormerOwnerThatIsRestoredIsToldAgainOfASecondLoss` (`verify/e2e/shards`).
