# core-260. A client that had been frozen began a transaction in an expired epoch

**How it showed.** A tester of the core found it, on real processes. A client was stopped for longer than the retention, and began a transaction as soon as it woke.
That was told *expired* at the age of 0.1 s, so the caller could never learn that nothing had happened. No outcome was wrong, and no lock was held.

**Cause.** The client chose among the epochs that it last knew, in the moment before it found that its sessions had ended.

**Fix.** After ten seconds without a turn, a client begins nothing for one second (`thawing`, in `internal/sdk/coordinators.go`).

**Test.** `TestAClientThatWasFrozenBeginsNothingInAnOldEpoch` (`internal/sdk`).

**Cost.** That second. A client cannot see a freeze in which its clock stood still, as it may in a suspended machine. Its first answer can then still be *unknown*, which is never wrong.

**Attacked** by a tester, who froze five clients for 12, 35 and 60 s. No new transaction was told *expired*.
