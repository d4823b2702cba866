# part-33. A newcomer believed its voucher by an old count

**How it showed.** In a review of [part-28](part-28-a-slow-store-never-judged-the-marks.md)'s fix, which caused it. A process whose store was copied just after it wrote its mark went on to serve the copy beside the original.

**Cause.** A voucher raises its mark before its verdict, and only that count shows that the two share a store. If the verdict came while the newcomer was reading the count before, it judged at once by that.

**Fix.** A new verdict is judged only after a job that began later.

**Tests.** `TestANewcomerReadsTheMarkThatCameWithItsVerdict` (`internal/protocol`), and the planted bug `verdict-on-an-old-count`.

**Cost.** At most one more read at a start.
