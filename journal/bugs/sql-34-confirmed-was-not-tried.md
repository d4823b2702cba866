# sql-34. A constraint that depends on `Confirmed` was not tried before the vote

**How it showed.** A claim got its vote, and a check on the column then refused every commit.

**Cause.** The row was inserted as not confirmed, and nothing tried the update.

**Fix.** It is tried and rolled back before the vote. A trial cannot show that two held rows will collide once both are confirmed, so `Open` refuses an index that allows that.

**Tests.** `TestAClaimThatCouldNotBeConfirmedGetsNoVote` (`store/postgres/reserve`).

**Cost.** One more update, and a dead row, for each claim with `Confirmed`.
