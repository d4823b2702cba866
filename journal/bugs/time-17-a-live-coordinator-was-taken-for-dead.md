# time-17. On slow disks, a live coordinator's transactions were aborted as abandoned

**Open.** After the fix below, a slow service is still aborted with syncs of up to 200 ms. In `TestASlowServiceCommitsOnVerySlowDisks` (`verify/sim`), 6 to 58 transactions in 100 are, in six seeds. That is far more than was first measured, and is the same at 9d016a19.

**How it showed.** With syncs of up to 50 ms and nothing down, one in twenty of the transactions of a service that takes two seconds was aborted.

**Cause.** After a second the services ask another acceptor, which probes. The coordinator's answer waited for a sync of other transactions' records, and the others' did not, so the prober concluded that nobody was driving.

**Fix.** A coordinator that has no record of the transaction to report answers at once (`onPhase1a`, in `acceptor/accept.go`). Such an answer counts in no ballot.

**Tests.** `TestASlowServiceCommitsOnLongLinksAndOnSlowDisks` (`verify/sim`), and `TestOnlyAnAnswerThatCountsInNoBallotLeavesBeforeTheSync` (`internal/protocol/acceptor`).

**Cost.** None. With syncs of up to 200 ms, 7 in 200 still miss the deadline that time-5 brings forward.

**Tried.** With a deadline that slow disks bring no further forward than 2.6 s, at most 3 in 100 were aborted. But with syncs of up to 400 ms and a hung handler, 4 seeds of 20 then broke P4, by up to 1.5 s. So it was not kept.
