# conn-31008. After a MySQL switchover, a committed part kept its locks for ten seconds

**Fixed.** It was found by the search of the connectors and their leads at `aeb32630`.

**How it showed.** The part was held for 10.2 s after its commit, and other work waited for it.

**Cause.** `super_read_only` lets an `XA COMMIT` through on the connection that prepared. The old primary then waited for the standby that had been promoted.

**Fix.** An outcome on such a connection that has taken half a second asks the store's lease, and is given up once another server is the primary.

**Tests.** `TestAnOutcomeDoesNotWaitOnTheOldPrimary`, which fails without the fix on MySQL.

**Cost.** A timer for each outcome, and no statement.
