# sql-43. A held part and `VACUUM FULL` shut everybody out of PostgreSQL

**How it showed.** `VACUUM FULL pg_proc`, which is part of a whole database's, waited for a held part. No new connection could be made meanwhile, so no successor could finish the part.

**Cause.** Work reads the catalog in its own transaction, to judge routines and to run deferred triggers. A prepared transaction keeps those locks.

**Fix.** Each of those reads is in a savepoint that is rolled back (`beforeCatalog`, in `store/postgres/admit.go`).

**Test.** `TestAHeldPartKeepsNoLockOnTheCatalog` (`store/postgres`).

**Cost.** No further round trip, unless the catalog has changed. A part whose own SQL queries the catalog still keeps that lock, as any prepared transaction would.
