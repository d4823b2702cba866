# shard-5201. A store that is restored within two seconds of its last commit can need a second word

**Open.** The check of the fixes of restored shards found it, though it has nothing to do with shards. `9d016a19` has it too. Nothing is lost beyond what the operator accepted.

**How it showed.** The store logged a loss and stopped again after it had been given its generation, in 28 of 56 rounds with one acceptor paused for a moment. With a restore that took 2.5 s longer, none of 36 did. The next generation works.
`TestARepairKeepsTheSourcesRowsIfTheTargetHasLostItsCopy` (`verify/e2e/shards`) failed once with the same messages on a crowded machine, and may again. It has not been changed.

**Cause.** A word gives up the epochs that a majority lists, and those below the current ones. If only the current epoch's opener still lists the commit, and its peers hear it but it answers the store last, that epoch is not given up.

**What was tried.** The first process on a word waited up to half a second for each opener. That passed the test below, but failed `TestAWordCoversNothingMoreAtAnAcceptorThatHearsOfItLate`, whose store must serve at once while an acceptor is away.
To wait only for an opener that is connected passed that test, and failed this one. There was no time to take either through the model. To give up the current epoch always would refuse work for up to two seconds after most words.

**Test.** `TestAWordCoversTheLastEpochOfAnAcceptorThatAnswersLast` (`internal/protocol`) is expected to fail.
