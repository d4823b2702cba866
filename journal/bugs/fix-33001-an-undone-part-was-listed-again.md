# fix-33001. A second restore listed an undone part again, and its repair was applied

**Partly open.** The review of the rules for keys, on real processes, found it before any release. It came with `--as undone` ([user-25004](user-25004-settling-blocked-an-order-that-nobody-had.md)).

**How it showed.** An order was undone in both its services and sent again. One store was then restored to the same backup, and listed both tries. The first one's repair gave it work that the other service did not have.

**Cause.** The settlement was only in the stores, and the acceptors still call the transaction committed.

**Fix.** Each run of `keelwright lost` reads the lists of a lost part's other services, and undoes again what any of them has undone ([fix-33004](fix-33004-an-undone-part-is-outvoted.md)).

**What is left.** If every service that remembers is down, the command only says so. If every store that knew has been restored again, both tries are listed, and the operator must repair the same one everywhere. To close that, the acceptors would have to keep the settlement. Take new backups after you undo anything.

**Test.** `TestAnOrderThatEveryServiceHasLostCanBeUndone` (`verify/e2e/restore`). `TestAnUndoneOrderStaysUndoneThoughEveryServiceIsRestoredAgain` shows what is left, and is marked as expected to fail.

**Cost.** The command asks each other service one question, and reads its list if it has one.
