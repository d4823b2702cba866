# conn-21001. Through PgBouncer, the store's pool stayed on the old primary after that had become a standby

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** With a pooler beside each server, the pool denied about 45% of the confirmed rows while the standby was behind, and its writes all failed.

**Cause.** A pooler keeps its clients when its server restarts. The store's own transactions had an entry that noticed another server, and the application's statements had none.

**Fix.** Each ordinary statement needs the lease, and carries an entry in its own transaction and round trip, which fails on any other server.

**Tests.** `TestNoRouteLosesOrDeniesAWriteInAnySwitchover` and `TestAPoolerWithSessionsOnTwoServersDeniesNoWrite`.

**Cost.** One more short statement for each ordinary one through a pooler. A statement that cannot share a transaction, such as `VACUUM`, takes one more round trip.
