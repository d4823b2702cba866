# loose-14. A lease got more than its three seconds

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit allowed 3.25 s.

**Fix.** It allows 3 s, and so does the lab, with or without a majority. A whole transaction must commit within 5.5 s of a dead `pause`, and 2.5 s of a stalled connection, where we measured 5.05 and 2.11 s.
Two thirds of the sessions must be back on UDP in 1.5 s. The last still get 4 s, since they knock once a second, and the audit loses one knock in ten. In a last round it loses none, and all must be back in 1.5 s.

**Test.** The audit's own cases, at 2.999 and 3.001 s, and `TestSteps` (`verify/lab/check`).
