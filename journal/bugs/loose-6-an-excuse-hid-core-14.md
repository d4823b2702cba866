# loose-6. An excuse hid the waits of core-14

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit and the simulator excuse a lock that waits because a store has contradicted its vote.

**Fix.** The audit reports each as a known bug, and core-14 has its marked test again. The simulator counts them too, and goes on.

**Test.** The marked tests of core-14, and `TestAKnownBugIsCountedAndEndsTheRunOnceItsMarkIsGone` (`verify/sim`) for the counting.
