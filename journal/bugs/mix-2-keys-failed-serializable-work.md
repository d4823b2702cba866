# mix-2. SERIALIZABLE work with unrelated keys failed through the table of claims

**Fixed.** It came with [the isolation levels](../postgres-isolation.md), and was never released.

**How it showed.** Twelve callers inserted rows of their own at SERIALIZABLE. With no keys, 720 bookings took 720 tries. With a key each, they took 870.

**Cause.** `Run` claims its key within that transaction. The claim first read the missing key, which locks a page of the index against other claims.

**Fix.** Work that has a snapshot inserts first, and reads only if the key is there. The same bookings take 720 tries. A key that was committed after the snapshot is still a conflict.

**Test.** `TestSerializableWorkIsNotFailedByAnotherKeysClaim` (`store/postgres`).
