# sql-470. An abort undoes a claim or a take that the application has replaced in the same table

**Partly open.** The cases that were seen are fixed.

**How it showed.** While a `Claim` was held, its table was truncated and the key inserted again. The abort deleted the new row.
While a `Take` of 3 was held, `ALTER free TYPE int USING 10` reset the counter, and the abort made it 13.

**Cause.** An abort found its row by the table's OID and the key, and neither had changed.

**Fix.** A claim locks its key, and its table gets the guard that `Rows` have. So neither the application nor another claim can take the key, even if the row has gone.
A take's origin also has its column's number and version, and the table's file. An abort stops if the number has changed, or both of the others.

**Rejected.** A row's `xmin` changes with any harmless update, and a table's file with `VACUUM FULL`, so either alone would keep innocent parts held. To refuse every `DELETE`, as for a counter, would stop programs that free what was claimed long ago.

**Cost.** Each claim writes a lock, and the application's own writes to the table run a trigger. Neither was timed here; [sql-52](sql-52-the-application-blocks-an-outcome.md) has figures for the same guard.
A harmless change from `int` to `bigint` looks like any other rewrite, so a take that is held across it and aborts waits for an operator.

**What is left.** Once the application has deleted a held row, a `Custom` or a trigger inside a batch can take its key. So can anybody if the key's type has no hash, or an earlier release made the claim.

**Tests.** `TestNobodyGetsTheKeyOfAHeldClaimWhoseRowHasGone` and `TestAnAbortAddsNothingToAColumnThatWasRewritten` (`store/postgres/reserve`).
