# lang-113. In Python, a burst of transactions opened more connections than its pool may have

**How it showed.** A pool of 4 had a role with a limit of 10 connections. In bursts of 30 transactions, up to 10 aborted with "too many connections for role". The fix of lang-102 had caused this. Found by a tester who attacked that fix, on real processes.

**Cause.** Once the last answer was two seconds old, every borrower probed on a connection of its own.

**Fix.** One borrower probes, and those with no recent answer wait for it. If it takes two seconds another may start, and a borrower gives up waiting after ten. All 90 of three bursts commit. TypeScript already shared its probe, and Java borrows from the pool.

**Tests.** `test_a_burst_of_borrowers_shares_a_probe`. `test_a_probe_that_hangs_does_not_stop_later_transactions` guards against lang-111.

**Cost.** A borrower that waits looks again every 5 ms. The server must still have room for one connection beyond the pool's.

**Attacked** by a tester. No burst went over the role's limit, and the pool recovered from a set-up that was slow, failed or hung.
