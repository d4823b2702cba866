# lang-3001. A stale write erased a commit if it also changed the row's key

**Fixed.** The fix of [sql-2102](sql-2102-a-stale-write-that-changed-nothing.md) had missed it.

**Found by** the third outside search of the libraries and stores.

**How it showed.** A writer read 10, and a part sold 3. The writer stated a difference of 0, and saved every column with a new day in the key. Then 10 were free.

**Cause.** The guard checked the difference only where the key stayed the same.

**Fix.** It checks every update. One that moves a row to another partition looks like a deletion afterwards, so a partitioned table also gets a trigger that runs before it.

**Test.** `TestAStaleWriteIsRefusedThoughItChangesTheKey` (`store/postgres/reserve`).

**Cost.** Each update of a partitioned counter locks its row before it writes it.
