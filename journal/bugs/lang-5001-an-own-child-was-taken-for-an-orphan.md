# lang-5001. An abort took its part's own child for an orphan, and was never applied

**Fixed.** The outside search of the clients and connectors found it. The fix of [open-5](open-5-the-replica-role-passes-guards.md) caused it, and it was never released.

**How it showed.** A part claimed an order and its line, and a trigger with an `EXCEPTION` clause kept the order's total. After an abort the rows and the stock stayed held.

**Cause.** A child that was older than the claimed row counted as an orphan. That clause begins a subtransaction, whose update made the row newer than the part's own child.

**Fix.** The look is made only for a row that still has the transaction id of its part's entry in the log.

**Test.** `TestAnAbortIsAppliedIfItWouldCascadeToNoOrphan` (`store/postgres/reserve`).

**Cost.** Such a part's abort can again cascade to a true orphan.
