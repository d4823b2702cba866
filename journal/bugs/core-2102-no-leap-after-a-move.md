# core-2102. After a move to another cluster, a restored ledger reused its indexes

**Fixed.**

**How it showed.** An attack on the fix of [limit-4](limit-4-a-ledger-reused-its-indexes.md) restored a store, moved it, and restored it again. Its consumer skipped entries.

**Cause.** The new cluster's generations began at 1, whose range of indexes was in use.

**Fix.** Each cluster that a store joins has 4,096 ranges of its own.

**Test.** `TestTheFirstWordAfterAMoveRaisesTheStoresGeneration`.

**Cost.** Such indexes need more than 53 bits.
