# lang-1003. A second wrapped handler of a joined request ran outside the transaction

**Fixed.** The outside search of the libraries found it. A TypeScript route behind a retry decorator charged a keyed booking twice.

**Cause.** The first handler removes the ticket, so the second took the request for an ordinary one.

**Fix.** The second is refused, as in Java and Python. That fails the first if it is running, and otherwise takes the receipts from its response. Receipts that report an exception stay, so that the caller still tries again after a conflict.

**Test.** "runs no second one", in `join.test.mts`.

**Cost.** None.
