# ops-42. In MariaDB, a store of another format gained a table before it was refused

**How it showed.** A tester of the operator's procedures opened a store that `df0bf7a` had made. It was refused, but now had `keelwright_copy`. No data was harmed.

**Cause.** That table was added before the format was checked.

**Fix.** The check comes first (`makeTables`, in `store/mysql/setup.go`).

**Test.** `TestAStoreOfAnotherFormatGainsNoTable` (`store/mysql`).

**Cost.** None.

**Attacked** by a tester. Stores of all three SQL kinds that `df0bf7a` had made were refused, and their dumps were unchanged.
