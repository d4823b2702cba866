# loose-13. The simulator allowed two outcomes with no bad disk

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** Any transaction of a hostile service was excused.

**Fix.** It is excused only once some disk of the run has been harmed. Links with over 20% loss or 200 ms of jitter still count as cut.

**Test.** `TestSeeds`, and 600 fresh seeds from 7400000.
