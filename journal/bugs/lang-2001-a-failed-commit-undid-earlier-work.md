# lang-2001. A failed inner `COMMIT` undid the handler's earlier transactions, and the rest committed

**Fixed.**

**Found by** the outside search of the libraries.

**How it showed.** A keyed call inserted an invoice, and then repeated a second database transaction whose deferred trigger had met a lock. About one order in ten committed with no invoice.

**Cause.** The store's cancel came just after the server had released the savepoint, and the store then rolled back to it. That should have failed. But the work's opening had left a savepoint of the same name, so the server rolled back to the beginning.

**Fix.** The opening's savepoint is released before another is set, in the same round trip. A `COMMIT` whose cancel may have been caught ends the work, as any other statement's does.

**Test.** `TestAFailedCommitUndoesNoEarlierTransaction` (`store/postgres`).

**Cost.** One more statement in work that has a key or a step before its SQL. Such a `COMMIT` aborts the try with a conflict.
