# loose-14. A lease got more than its three seconds

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit allowed 3.25 s.

**Fix.** It allows 3 s. The lab still allows P4's 5 s, and the audit a second more than "about" for a dead `pause` and a stalled connection, and 4 s for the return to UDP.

**Test.** The audit's own cases, at 2.999 and 3.001 s.
