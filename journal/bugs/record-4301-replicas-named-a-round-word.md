# record-4301. Replicas that were refused together named words that were not random

**Fixed.** The repeated check of the promises found it. It came with the fix of ops-1006.

**How it showed.** Two services were both given 1000000003, so one's word admitted the other's backup.

**Cause.** A replica reads the saved digits by a binary search. If another saved its own meanwhile, the search ended at a round number.

**Fix.** It searches until two results agree. Replicas that both find none still draw a word each, and either works.

**Test.** `TestAWordThatIsSavedInMidSearchIsReadWhole` (`internal/sdk`).
