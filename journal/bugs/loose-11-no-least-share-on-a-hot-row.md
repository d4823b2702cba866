# loose-11. Nothing bounded the refusals on a hot row

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit excused every refusal as *busy* there.

**Fix.** A tenth of the tries must commit. Earlier runs had 17 to 40%. An even group's loss is still dated from the epoch, which waits for open-24.

**Test.** `TestATenthOfTheTriesForOneRowMustCommit` (`verify/audit`).
