# limit-9. After `keelwright.adjusting`, a value that was written back erased a held reservation

**Fixed.**

**Found by** the review of the documents' warnings.

**How it showed.** A restock read a counter, a part took from it, and the restock wrote the sum. Four slots of three were sold.

**Cause.** The setting turned the guard off, and so did the replica role.

**Fix.** To change a counter that a held part has taken from, the writer states the difference in `keelwright.difference`, and the guard checks it against the two rows. A stale value makes another difference. A routine that takes the difference was the other option. It would need a name for each counter and privileges of its own, and an ORM could not use it.
With no difference stated and no part held, the store has nothing to protect, and a write is as safe as PostgreSQL makes it.

**Test.** `TestNoAdjustmentOverwritesACounterThatAPartHasTakenFrom`. Five older tests adjust a held row, and now state the difference.

**Cost.** It breaks the earlier recipe while the row is held, with an error that gives the new one.
