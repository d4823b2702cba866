# sql-470. An abort undoes a claim or a take that the application has replaced in the same table

**Open.** It can lose a committed row, or give a wrong count. It takes a change that the guide forbids, and that nothing refuses.

**How it showed.** While a `Claim` was held, its table was truncated and the key inserted again. The abort deleted the new row.
While a `Take` of 3 was held, `ALTER free TYPE int USING 10` reset the counter, and the abort made it 13.

**Cause.** An abort finds its row by the table's OID and the key, and neither has changed. A claim's table has no guard, and a rewrite fires no trigger.

**Considered.** A row's `xmin` changes with any harmless update, and a table's file with `VACUUM FULL`. To go by either would keep innocent parts held.

**Left to try.** A foreign key to each claimed row, as `guards.sql` has for a parent, would refuse the `DELETE` and the `TRUNCATE`. It costs a row for each claim, and a `Migrate` with `REFERENCES` at the upgrade.
Only an event trigger could refuse the rewrite, and [sql-52](sql-52-the-application-blocks-an-outcome.md) says why there is none.

**Test.** `TestAnAbortUndoesNothingThatWasReplacedInTheSameTable` (`store/postgres/reserve`), which is expected to fail.
