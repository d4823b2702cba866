# open-43. A closed client says that a transaction which it never sent may have committed

**Open.** Found by the newcomer's trial and the search of joined work. `TestAClosedClientDoesNotSayThatANewTransactionMayHaveCommitted` (`keelwrighttest`) shows the first.

**How it showed.** `Commit` after `Close` gives `ErrUnknown`. Two other errors mislead too: a step's failed handler is called "prepare failed", and in joined PostgreSQL work `UPDATE t SET local = 1` has a later database transaction refused.

**Cause.** The client does not tell a call that began after `Close` from one that it cut short.

**Not yet tried.** Refuse a new transaction at a closed client before it has an id.
