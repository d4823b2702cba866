# sql-324. In the reservation store, a trigger on one counter failed good parts

**How it showed.** A tester who attacked [sql-322's fix](sql-322-a-neighbours-failure-declined-a-part.md) found it, on real processes. With two counters and an `updated_at` trigger, 94 of 800 good parts were aborted,
for a counter that they did not use. And a part was still declined beside a failing one if its earlier take's trigger filled the row. Nothing was applied wrongly.

**Cause.** The trial of an abort ran for every counter that the batch named, and compared two sums of nothing. The fix of sql-322 had looked only for triggers before an insert.

**Fix.** A counter that no part uses passes the trial. Any trigger or rule on an earlier take or claim counts (`Follows`, in `store/postgres/reserve/effect.go`).

**Test.** `TestATriggerOnOneCounterFailsNoGoodPart` (`store/postgres/reserve`).

**Cost.** A lone part that uses several declarations reads the catalog once more.

**Attacked** by a tester. All 1,600 good parts committed.
