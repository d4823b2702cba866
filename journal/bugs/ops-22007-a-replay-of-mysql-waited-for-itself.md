# ops-22007. The guide's restore of MySQL to a point in time stopped after a few hundred bookings

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** After eight callers had booked at once, the replay ended with "Lock wait timeout exceeded", with 290 of 1,437 rows.

**Cause.** The replay ran at REPEATABLE READ, where a prepared transaction keeps its gap locks. The next part's insert into `keelwright_work` waited for one, and the commit that would free it came later in the same stream. The recipe's test had only 30 bookings.

**Fix.** The recipe replays at READ COMMITTED, where InnoDB gives up gap locks at the prepare. The log has whole rows, so the level changes no result.

**Test.** `TestTheGuideRestoresMySQLToThePointOrFails` (`verify/docs`).

**Cost.** None.
