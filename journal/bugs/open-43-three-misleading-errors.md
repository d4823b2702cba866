# open-43. A closed client says that a transaction which it never sent may have committed

**Fixed.** Found by the newcomer's trial and the search of joined work.

**How it showed.** `Commit` after `Close` gave `ErrUnknown`.

**Cause.** The client did not tell a call that began after `Close` from one that it cut short.

**Fix.** A closed client refuses new work with `ErrInvalid`, before it has an id. A call with a key still gets `ErrUnknown`, since an earlier one may have committed it.

**Test.** `TestAClosedClientDoesNotSayThatANewTransactionMayHaveCommitted` (`keelwrighttest`).

The same searches called two other errors misleading, and we have left them: a step's failed handler is called "prepare failed", and in joined PostgreSQL work `UPDATE t SET local = 1` has a later database transaction refused.
