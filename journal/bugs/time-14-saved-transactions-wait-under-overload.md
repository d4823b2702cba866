# time-14. Saved transactions wait without bound under overload

**Open.** No fix exists.

**How it shows.** For eight seconds, three times as many saved transactions are submitted as the acceptors can decide. A call then waits for over 20 s. The excess waits unsent in the client, and holds no lock.

**Why no fix exists.** A transaction that was saved with `MarshalBinary` may have been submitted from elsewhere, so the client cannot say *refused*. It can say *aborted* only once F+1 acceptors have saved that (P2), which costs them as much as a commit.
So every true answer but *unknown* takes a share of a finite capacity, and a caller may submit faster than that. One whose context ends is told *unknown*.

**Test.** `TestSavedTransactionsAreAnsweredInTimeUnderOverload` (`verify/sim`), marked as expected to fail. Its control, with transactions that were not saved, passes.
