# record-2005. Two programs in one schema both committed the same key

**Fixed.** Its false "sold out" was fixed with [sql-1017](sql-1017-sold-out-of-what-a-custom-held.md).

**Found by** the outside search that checks a record of clients' requests.

**How it showed.** One program declared `Rows` for a table, and the other a `Unique`. The second claimed the key of the first's held `Insert`. Both committed, and the first could never be applied.

**Cause.** The guard of held keys let every batch pass. But a batch takes a key's lock only if its own program declares `Rows` for that table, and a `Custom` never does.

**Fix.** The guard now holds a batch to the same rule as the application, except in the statements for which the batch has taken the locks.

**Test.** `TestNoPartTakesTheKeyOfAHeldInsertThatItsProgramHasNotDeclared` (`store/postgres/reserve`).

**Cost.** A row that a `Custom` or a trigger writes to such a table now tries its keys' locks. Batches of `9d016a19` still pass.
