# sql-2102. A stale write passed if a part had taken just the stated difference

**Fixed.** The fix of [limit-9](limit-9-an-adjustment-erased-a-reservation.md) had missed it.

**Found by** the search that tried to break the SQL stores' fixes.

**How it showed.** A writer read 10, a part took 1, and the writer stated -1 and wrote 9. Two slots were sold, and 9 were free.

**Cause.** The guard checked the difference only if the counter had changed.

**Fix.** It checks every update, and [every counter](sql-2201-one-counter-hid-a-stale-write-to-another.md) of the row. A trigger `UPDATE OF` the column was rejected, since an ORM assigns every column.

**Test.** `TestAStaleWriteIsRefusedThoughItChangesNothing` (`store/postgres/reserve`).

**Cost.** A transaction that goes on to update only other columns must set the difference to 0.
