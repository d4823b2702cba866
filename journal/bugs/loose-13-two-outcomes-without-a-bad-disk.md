# loose-13. The simulator allowed two outcomes with no bad disk

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** Any transaction of a hostile service was excused.

**Fix.** It is counted as [core-2](core-2-a-lying-service-changed-a-told-outcome.md), only in an odd group, and only once some disk of the run has been harmed.
A link that loses nothing counts up to the guarantees' round trip of 600 ms. One that loses packets still counts as cut above 20% of loss or 200 ms of jitter, since the guarantees give no bound for that.

**Test.** `TestSeeds`, and 600 fresh seeds from 7400000. `TestP4HoldsOnLinksThatLoseMuch` demands the five seconds on the links that the oracle excuses. They held at 60% loss, in bursts too, and were [just missed](time-18-a-failover-on-very-long-links.md) with 290 ms of jitter.
