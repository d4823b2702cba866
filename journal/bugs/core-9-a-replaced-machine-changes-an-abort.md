# core-9. A replaced machine that returns changes an abort

**Partly open.**

**How it showed.** The old machine met only a member that had lost its directory. The client had been told *aborted*, and both services applied their parts.

**Cause.** All the acceptors together abort without any store recording it. The old machine had never heard of the transaction's series, and nothing showed that it had been replaced since. So two bad disks counted as one.

**Fix.** A series' id has a stamp that counts the group's replacements (`protocol/era.go`), and the services keep that id with their parts. A member that knows neither the series nor that many replacements counts as lost, so the transaction waits for a member that knows better.

**Tests.** `TestAReplacedMachineThatReturnsCannotChangeAnOutcome` (`internal/protocol`), and the planted bug `replacement-leaves-no-stamp`. The model calls the real rule for the stamp (its *replaced* disks), and fails without it.

**A second way.** The old machine alone had accepted a commit, or a list with it. The new group aborted, and one service discarded its part and raised its floor. Its *forgotten* then completed a quorum for that commit.
Now that word counts towards no quorum (`paxos/participants.go`). Instead a floor rises only once every member has said that the list is on its disk, so any majority can simply tell the outcome (`savedEverywhere`, in `acceptor/expiry.go`).
A first fix, which counted it beside any closing's ballot, missed the list. The tests are `TestAReplacedMachineThatHasAStrayCommitCannotChooseIt` and the two after it, the model's `TestAFloorDoesNotVouchForAReplacedMachinesList`, a rule of the simulator, and three planted bugs.

A third way, through an old disk, is [core-47](core-47-an-old-disk-took-a-replaced-machines-commit.md). It remains for a member that is resumed from a snapshot of its memory, which does not know that it went back. It remains too if the old machine meets both other members, and neither's disk knows of the replacement.

**Cost.** A series' id has 32 random bits where it had 47. Its opener draws again if it knows the id. `Hello`, `Catalog` and the disk's record each grew by a few bytes.
Floors rise up to a second later, and not at all from an acceptor that has restarted, until it has heard from every member.

**What is open.** A transaction that began before the replacement, and of whose abort no service hears until the old machine and the emptied one have met: `TestAReplacedMachineCannotChangeAnAbortFromBeforeItsReplacement`, which is expected to fail.
Those two and the stores then hold exactly what they would if the emptied member had helped to commit it, and were the only bad disk. There they must commit, to release the locks. The model finds both histories (`verify/model/replaced_test.go`), so no rule of recovery can help.

**Tried.** This was built as a prototype, and was left out.

- In a series older than a replacement, tell a client *aborted* only once a store has vetoed the part or forgotten it. A lookup then got no answer while the services were down, with every acceptor up, even for an abort that they had carried out before the replacement.
  The guarantees promise that answer. Where no store has heard of the abort, that promise, P2 and P4 cannot all hold, by the two histories above. P2 and P4 alone can, so giving up that answer would close it.
