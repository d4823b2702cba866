# core-5103. A bare majority that has lost touch needs the services of earlier transactions

**Open.** The check of the fix of [core-9](core-9-a-replaced-machine-changes-an-abort.md) found it. It is that fix's price, and we kept the fix, since the old bug changed an outcome.

**How it showed.** With one of three acceptors down, the other two were cut apart for 3.5 s. Twelve transactions had begun before, and one of their services voted and was killed. All waited for it, where `29e2a279` committed them. No answer was wrong.

**Cause.** A member that has been out of touch may have been replaced, so its commit is not accepted until the services or a majority without it have been heard. It widens [check-10](check-10-a-dead-service-holds-up-a-whole-majority.md), and even groups have neither.

**A fix that failed.** [A series that leaves out the absent member](../leaving-out-an-absent-member.md) could commit with one service. But the two acceptors and that service hold the same after a replacement and a snapshot, where the group has aborted.
`TestALeftOutSeriesIsNotDecidedByAReplacedMachineAndASnapshot` then ends in two outcomes, so that rule is not used once the two have lost touch.

**Test.** `TestABareMajorityThatLostTouchCommitsWithAServiceDown` (`internal/protocol`) is expected to fail.
