# check-7. The audit took a no for final although the store held the part

**How it showed.** `sql-restarts` reported `final-no` once, with seed 3951019341 on starved cores. After a restart a repeated Prepare of a held part failed. The service voted no, and then reported the part held. Everybody had one outcome.

**Cause.** The checker asked more than is promised. Only a no that the store has backed with a veto is final (T9), and `Trace.Vote` says that any other may be followed by a commit. The acceptors answer such a no by asking the store.

**Fix.** The checker passes over a no if the store's last word was that it holds the part, and no veto comes before it, or between it and the next vote. Every other no must still be final, with a veto or without.

**Test.** Five cases of `TestChecker` (`verify/audit`).

**Cost.** None.
