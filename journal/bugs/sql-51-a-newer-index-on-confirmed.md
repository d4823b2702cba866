# sql-51. Two held claims could not both be confirmed, under an index that was newer than `Open`

**How it showed.** A unique index `WHERE confirmed` was added while the store ran. Two claims got a vote, and the second could never commit.

**Cause.** Only `Open` looked for such an index ([sql-34](sql-34-confirmed-was-not-tried.md)).

**Fix.** Once the table has gained an index, a batch confirms all held claims in trial, as [sql-30](sql-30-held-rows-collided.md) does for rows.

**Test.** `TestTwoHeldClaimsCanBothBeConfirmedUnderANewerIndex` (`store/postgres/reserve`).

**Cost.** A query of the catalog for each `Unique` with `Confirmed` in a batch.
