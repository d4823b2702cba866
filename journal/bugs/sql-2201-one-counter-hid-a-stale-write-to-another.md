# sql-2201. A change to one counter hid a stale write to another

**Fixed.** The fix of [sql-2102](sql-2102-a-stale-write-that-changed-nothing.md) had missed it.

**Found by** the second search that tried to break the SQL stores' fixes.

**How it showed.** A writer read 10 and 5, and a part took 1 of the 10. The writer stated -1 and wrote 9 and 4. Two slots were sold, and 9 were free.

**Cause.** The guard let a counter stay as it was if another had changed.

**Fix.** That exception is gone. A number holds for every counter of the row, and a list such as `'free=-1, plugs=0'` gives each its own. To take a counter that the list omits as 0 was rejected, since a misspelled name would let the stale write pass.

**Test.** `TestAChangeToOneCounterHidesNoStaleWriteToAnother` (`store/postgres/reserve`).

**Cost.** Whoever adjusts one of a row's several counters must name them all.
