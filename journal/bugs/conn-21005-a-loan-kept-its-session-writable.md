# conn-21005. A loan left the application's session writable on a read-only server

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** After one loan on each connection, 20 of 20 ordinary writes went through on a server that had been made read-only.

**Cause.** A loan put the old value of `default_transaction_read_only` back as a setting of the session, which outranks the server's.

**Fix.** A loan resets the setting, unless the application had made it differ from what a reset gives.

**Tests.** `TestALoanLeavesItsSessionToFollowTheServersSetting`.

**Cost.** One more function call in the opening.
