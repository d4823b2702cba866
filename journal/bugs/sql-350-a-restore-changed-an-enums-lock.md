# sql-350. After a logical restore, the reservation store let a held row's key be taken, if it had an enum

**How it showed.** A part held a row whose key was an enum. The type was made again, as a logical restore does. A second part with the same key then got a yes too, although only one of the two rows could be inserted. Found from a lead of the tester of the operator's tools.

**Cause.** A key's lock is a hash, and the server hashes an enum's OID. A restore keeps the locks and changes the OIDs.

**Fix.** A key with an enum in it takes a second lock, on its text, and the guard tries both (`withLabels`, in `store/postgres/reserve/effect.go`). So does a key with an array of enums, or a composite or range type of the application's. The first lock stays, for replicas of an earlier release.

**Test.** `TestAHeldRowKeepsItsKeyWhenItsEnumIsMadeAgain`.

**Cost.** One more lock for each such key. Its table gets a new guard, so `Migrate` must be run as the table's owner. A row that an earlier release reserved has only the first lock.

**Attacked** by a tester, on real processes. It held after a real `pg_dump` and restore, for seven kinds of key. Replicas of two releases were not tried.
