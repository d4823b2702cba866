# shard-5201. A store that is restored within two seconds of its last commit can need a second word

**Fixed.** The check of the fixes of restored shards found it, though it has nothing to do with shards. `9d016a19` has it too. Nothing is lost beyond what the operator accepted.

**How it showed.** The store logged a loss and stopped again after it had been given its generation, in 28 of 56 rounds with one acceptor paused for a moment. With a restore that took 2.5 s longer, none of 36 did. The next generation works.
`TestARepairKeepsTheSourcesRowsIfTheTargetHasLostItsCopy` (`verify/e2e/shards`) failed once with the same messages on a crowded machine.

**Cause.** A word gave up the epochs that a majority listed, and those below the current ones. If only the current epoch's opener still lists the commit, and its peers hear it but it answers the store last, that epoch is not given up.

**What was tried.** The first process on a word waited up to half a second for each opener. That passed the test below, but failed `TestAWordCoversNothingMoreAtAnAcceptorThatHearsOfItLate`, whose store must serve at once while an acceptor is away.
To wait only for an opener that is connected passed that test, and failed this one. There was no time to take either through the model. To give up the current epoch always would refuse work for up to two seconds after most words.

**Fix.** A word always gives up the current epochs, and an opener leaves its epoch when it sees a mark that names it. It used to do so on hearing of the word, which the store's lists could overtake or follow.
So no work is refused for longer than a notice takes, and an absent opener is no longer a case of its own. It is safe for the same reason as before: a process prepares nothing in an epoch that its mark gives up.

**Tests.** `TestAWordCoversTheLastEpochOfAnAcceptorThatAnswersLast` and `TestAWordHoldsUpNoNewWork` (`internal/protocol`), and the planted bug `word-spares-the-current-epoch`.

**Cost.** A word ends two epochs early at each opener, where it ended one. Beyond sixteen at once, or at an opener of `3970b333`, the restored service aborts that opener's transactions until the epoch ends by itself.
