# time-14. Saved transactions wait without bound under overload

**Partly open.** It remains for transactions that were begun earlier or elsewhere, and are then submitted faster than they can be decided. [The guarantees](../../docs/concepts/guarantees.md#assumptions) state that.

**How it shows.** For eight seconds, three times as many saved transactions are submitted as the acceptors can decide. A call then waits for over 20 s. The excess waits unsent in the client, and holds no lock.

**Fix.** `Begin` refuses as *busy* while a saved transaction of that client has waited for as long as any other may. No copy exists yet, so that refusal is true. At three times the capacity the longest wait is now 2.9 s,
and at ten times 4.2 (`TestAClientThatSavesWhatItBeginsIsAnsweredInTimeUnderOverload`, in `verify/sim`). The cost is that `Begin` fails under overload.
At ten times, 2 of 32 other seeds still take up to 5.8 s, even since [time-8101](time-8101-saved-transactions-came-in-waves.md).

**Why the rest has no fix.** A transaction that was saved with `MarshalBinary` may have been submitted from elsewhere, so the client cannot say *refused*. It can say *aborted* only once F+1 acceptors have saved that (P2).
Closing an epoch saves any number of aborts at once, but it takes every acceptor, and P4 asks only for a majority. A bare majority must ask each transaction's participants, which costs more than a commit.
So with an acceptor away every true answer but *unknown* takes a share of a finite capacity, and a caller may submit faster than that. One whose context ends is told *unknown*.

**Test.** `TestSavedTransactionsAreAnsweredInTimeUnderOverload` (`verify/sim`), marked as expected to fail. Its control, with transactions that were not saved, passes.

**Why not with every acceptor up.** The only answer that costs less than a ballot for each transaction is the list of a closed epoch. To give it within five seconds, the epoch must close within five.
Its other transactions, which any client may have begun, are promised 15 s in which to be submitted (O13). So one credential's excess would abort the others' work (C2). That was argued, and not built.
