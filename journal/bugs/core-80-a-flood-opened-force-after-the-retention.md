# core-80. An abort that was told after a flood could be forced to commit after the retention

**How it showed.** In a review, and then in a test. Every disk was whole. After 16,384 other presumed aborts, a client was told *aborted*. A lying service then disputed that abort.
`force --commit` was refused until the retention had passed. Then it had an honest service apply its part.

**Cause.** An abort that is told beyond the bound ends no dispute, and only bars `force` ([core-45](core-45-a-flood-of-lookups-bars-force.md)). That bar went with the epoch's list, and the dispute stayed.

**Fix.** The record of such an epoch is kept for good, and the bar holds for a disputed transaction that has expired.

**Test.** `TestAnAbortThatWasToldAfterAFloodCannotBeForcedAfterTheRetention` (`internal/protocol`), and a planted bug. The model of disputes has neither the bound nor the retention.

**Cost.** An acceptor that has passed the bound keeps its filter of 16 MiB until it restarts. In core-45's open case, the retention no longer ends the refusal, so a true dispute there can only be released as an abort.
The two cases look alike once the filter is gone. This one needs no bad disk, and that one needs more than F.
