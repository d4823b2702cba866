# loose-11. Nothing bounded the refusals on a hot row

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit excused every refusal as *busy* there.

**Fix.** A tenth of the tries must commit. Earlier runs had 17 to 40%. A lost disk is dated against the transaction in every group, and the waits that this shows are counted as [open-24](open-24-a-noticed-old-disk-loses-its-vote.md).

**Test.** `TestATenthOfTheTriesForOneRowMustCommit` and `TestOnlyAWaitInASeriesFromBeforeALossIsPutDownToIt` (`verify/audit`).
