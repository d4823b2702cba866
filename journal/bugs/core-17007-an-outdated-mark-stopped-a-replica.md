# core-17007. A replica that had heard of an accepted loss could still stop for its earlier mark

**Fixed.** The stop was safe, but needless.

**How it showed.** `TestAReplicaThatOutlivesARestoreKnowsOfIt` failed twice in full runs. With tracing, and the database back 20 to 40 ms after the news, its replica stopped in 5 runs of 26.

**Cause.** A replica whose store fails reads the boards only between its tries, 100 ms apart. If it read of the new generation first, it drew a new mark and went on.
If its connection came back first, that counted as a failover, so it looked for its last mark, which the restored store rightly lacked.

**Wrong guess.** We had thought that the test let the replica write a mark before cutting it off. That is so, but it is no fault of the test.

**Fix.** A mark of an earlier generation binds no store, whichever comes first (`isOutdated`). Each case now does what the other order of the same events already did, so the model is unchanged.
A replica that reached the restored store before it had heard of the word still stopped, which was [old-15](old-15-a-replica-saw-a-restore-before-the-word.md).

**Test.** `TestAReplicaThatHasHeardOfAWordIsNotStoppedByItsEarlierMark` failed both cases before. The first test is unchanged.
The controls missed the planted bug `own-mark-is-outdated-without-a-word`, since the acceptors also knew of the lost count. `TestAReplicaThatHasHeardOfNoWordIsStoppedByACountThatItNeverPosted` catches it.
