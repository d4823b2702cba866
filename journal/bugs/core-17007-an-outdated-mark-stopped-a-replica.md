# core-17007. A replica that had heard of an accepted loss could still stop for its earlier mark

**Fixed.** The stop was safe, but needless.

**How it showed.** `TestAReplicaThatOutlivesARestoreKnowsOfIt` failed twice in full runs. With tracing, and the database back 20 to 40 ms after the news, its replica stopped in 5 runs of 26.

**Cause.** A replica whose store fails reads the boards only between its tries, 100 ms apart. If it read of the new generation first, it drew a new mark and went on.
If its connection came back first, that counted as a failover, so it looked for its last mark, which the restored store rightly lacked.

**Wrong guess.** We had thought that the test let the replica write a mark before cutting it off. That is so, but it is no fault of the test.

**Fix.** A mark of an earlier generation binds no store, whichever comes first (`isOutdated`). Each case now does what the other order of the same events already did, so the model is unchanged.

**A second fix.** A replica that reached the restored store, or saw a failover, before it had heard of the word still stopped. It first has a majority save its dispute, and their answers bring the word. The dispute is then void, so it now draws a new mark and is checked afresh.
One that gets those answers before any word is given stops, as it must. `TestAReplicaThatSeesARestoreBeforeItHearsOfTheWordGoesOn` shows both.

**Test.** `TestAReplicaThatHasHeardOfAWordIsNotStoppedByItsEarlierMark` failed both cases before. The first test is unchanged.
The controls missed the planted bug `own-mark-is-outdated-without-a-word`, since the acceptors also knew of the lost count. `TestAReplicaThatHasHeardOfNoWordIsStoppedByACountThatItNeverPosted` catches it.
