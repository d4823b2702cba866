# check-4203. The audit took a no for final although its veto had failed

**Fixed.** Found by repeated runs of the audit's sample.

**How it showed.** `chaos-and-bad-disks-6` (seed 1) broke `final-no` once in four runs. A service declined, the transaction aborted, and a late prepare was then voted for and aborted again. Everybody had one outcome.

**Cause.** The checker asked more than is promised, as in [check-7](check-7-a-no-for-a-held-part.md). Of that service's 369 votes of no, this one alone had no veto behind it.
The audit's own store fails one `Recover` in 500, and did not record that. The service then says that its no is not final, and the acceptors treat it so.

**Fix.** The audit records a `Recover` that fails. The no that follows may be taken back, unless a veto comes before it, or between it and the next vote. That is looser than the old rule, and as strict as T9.

**Test.** Four cases of `TestChecker` (`verify/audit`).
