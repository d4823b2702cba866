# time-14. Saved transactions wait without bound under overload

**A limit,** stated in [the guarantees](../../docs/concepts/guarantees.md#assumptions). Its test now stops at the bound, and has no mark. No fix exists while an acceptor is away. With all of them up, as in the test, the only one breaks another promise.

**How it shows.** For eight seconds, three times as many saved transactions are submitted as the acceptors can decide. A call then waits for over 20 s. The excess waits unsent in the client, and holds no lock.

**Why no fix exists.** A transaction that was saved with `MarshalBinary` may have been submitted from elsewhere, so the client cannot say *refused*. It can say *aborted* only once F+1 acceptors have saved that (P2).
Closing an epoch saves any number of aborts at once, but it takes every acceptor, and P4 asks only for a majority. A bare majority must ask each transaction's participants, which costs more than a commit.
So with an acceptor away every true answer but *unknown* takes a share of a finite capacity, and a caller may submit faster than that. One whose context ends is told *unknown*.

**Test.** `TestSavedTransactionsAreAnsweredInTimeUnderOverload` (`verify/sim`), marked as expected to fail. Its control, with transactions that were not saved, passes.

**Why not with every acceptor up.** The only answer that costs less than a ballot for each transaction is the list of a closed epoch. To give it within five seconds, the epoch must close within five.
Its other transactions, which any client may have begun, are promised 15 s in which to be submitted (O13). So one credential's excess would abort the others' work (C2). That was argued, and not built.
