# conn-31008. After a MySQL switchover, a committed part kept its locks for ten seconds

**Fixed.** It was found by the search of the connectors and their leads at `aeb32630`.

**How it showed.** The part was held for 10.2 s after its commit, and other work waited for it.

**Cause.** `super_read_only` lets an `XA COMMIT` through on the connection that prepared. The old primary then waited for the standby that had been promoted.

**Fix.** With a standby, an outcome follows a check on the same connection that the server is writable, so the old primary logs none. One that has passed the check and then taken half a second asks the store's lease, and is given up once another server is the primary.

**Tests.** `TestAnOutcomeDoesNotWaitOnTheOldPrimary`, which fails without the fix on MySQL, and `TestNoOutcomeIsSentToAPrimaryThatHasBecomeReadOnly`.

**Cost.** A timer for each outcome. With a semi-synchronous standby, a commit has one more statement in its batch, and an abort one more round trip. Such a part stays held for as long as its only server is read-only.
