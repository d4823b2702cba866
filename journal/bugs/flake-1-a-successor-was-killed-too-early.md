# flake-1. The audit's `groups` killed a successor too early

**Fixed.** Found by the audit's own runs.

**How it showed, and the cause.** `retire` rightly refused, and the script switched the old group off all the same.

**Fix.** The same kills begin once `retire` has.

**Test.** `groups`, with the seed that had failed, 3897666401.
