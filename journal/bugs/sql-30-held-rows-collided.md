# sql-30. Two held rows could collide in an index that their locks did not cover

**How it showed.** A unique index was added while the store ran, or two `Rows` gave different columns of one key. Two parts got a vote, and the second could never commit.

**Cause.** Locks are worked out in `Open`, from the values that each declaration gives.

**Fix.** Each batch looks whether the table has gained a unique index or a trigger. If so, or if the locks of two declarations differ, or a trigger has changed a locked value, it tries its rows beside those of all held parts.
Such a part leaves a mark, so that later parts are tried beside it too, even by a replica that has since been restarted. An index that is made while two colliding parts are already held is like a row that the application inserts itself: see [sql-52](sql-52-the-application-blocks-an-outcome.md).

**Tests.** `TestTwoHeldRowsNeverCollide` and `TestAConstraintThatIsAddedWhileTheStoreRunsIsTriedBeforeTheVote` (`store/postgres/reserve`).

**Cost.** A query of the catalog for each such table in each batch. In one run of `BenchmarkParts` on a busy machine, a part with an insert cost the server 3 ms alone where it had cost 1.9, and up to an eighth more in batches of 256. In the three cases, a batch inserts and rolls back every held row.
