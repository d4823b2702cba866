# conn-21004. The PostgreSQL store voted on a primary that had been made read-only, and the switchover lost those commits

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** An operator froze the old primary with `default_transaction_read_only`, and promoted one of two synchronous standbys. The other went on acknowledging. Four runs lost 11 to 19 confirmed bookings each.

**Cause.** A handler's connection turns that setting on for a guard of its own, and each part overrides it. So no part could see the server's value, and `COMMIT PREPARED` is allowed in a read-only session.

**Fix.** A write that waits for a standby counts only if its very server is afterwards found to be writable, on a connection that overrides nothing. With no standby a lease of 100 ms will do. Such a server still releases a part's locks, but confirms nothing.

**Tests.** `TestNoVoteFollowsTheFreezingOfItsServer` and `TestNoRouteLosesOrDeniesAWriteInAnySwitchover`.

**Cost.** Three more columns in a query that each such write already made, and one more connection for each replica. A batch of reservations has one more statement, in the same round trip.
