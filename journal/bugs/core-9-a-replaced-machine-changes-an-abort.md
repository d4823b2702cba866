# core-9. A replaced machine that returns changes an abort

**Partly open.**

**How it showed.** The old machine met only a member that had lost its directory. The client had been told *aborted*, and both services applied their parts.

**Cause.** All the acceptors together abort without any store recording it. The old machine had never heard of the transaction's series, and nothing showed that it had been replaced since. So two bad disks counted as one.

**Fix.** A series' id has a stamp that counts the group's replacements (`protocol/era.go`), and the services keep that id with their parts. A member that knows neither the series nor that many replacements counts as lost, so the transaction waits for a member that knows better.

**Tests.** `TestAReplacedMachineThatReturnsCannotChangeAnOutcome` (`internal/protocol`), and the planted bug `replacement-leaves-no-stamp`. The model calls the real rule for the stamp (its *replaced* disks), and fails without it.

**A second way.** The old machine alone had accepted a commit. The new group aborted, and one service discarded its part and raised its floor. Its *forgotten* then completed a quorum for that commit.
Now that word counts only beside a value from a closing's ballot or a later one (`lacksList`, in `paxos/participants.go`; `TestAReplacedMachineThatHasAStrayCommitCannotChooseIt`).

A third way, through an old disk, is [core-47](core-47-an-old-disk-took-a-replaced-machines-commit.md). It remains for a member that is resumed from a snapshot of its memory, which does not know that it went back. It remains too if the old machine meets both other members, and neither's disk knows of the replacement.

**Cost.** A series' id has 32 random bits where it had 47. Its opener draws again if it knows the id. `Hello`, `Catalog` and the disk's record each grew by a few bytes. No abort waits any longer.

**What is open.** A transaction that began before the replacement, and of whose abort no service hears until the old machine and the emptied one have met: `TestAReplacedMachineCannotChangeAnAbortFromBeforeItsReplacement`, which is expected to fail.
Those two and the stores then hold exactly what they would if the emptied member had helped to commit it, and were the only bad disk. There they must commit, to release the locks. The model finds both histories (`verify/model/replaced_test.go`), so no rule of recovery can help.

The second way is open too, if what the old machine alone had accepted is a list. A floor does not say which list was chosen, so one service discards its part and the other applies its own:
`TestAReplacedMachineThatHasAStrayListCannotChooseIt`, which is expected to fail.

**Tried.** Each of these was built as a prototype, passed its test and `TestSeeds`, and was left out.

- In a series older than a replacement, tell a client *aborted* only once a store has vetoed the part or forgotten it. A lookup then got no answer while the services were down, with every acceptor up, even for an abort that they had carried out before the replacement.
  The guarantees promise that answer. Where no store has heard of the abort, that promise, P2 and P4 cannot all hold, by the two histories above. P2 and P4 alone can, so giving up that answer would close it.
- Never count *forgotten* towards a quorum, and raise a floor only once every member has the closed list, so that any majority can simply tell the outcome. But a member's gossip says that it has a list before that is on disk.
  By reading, after a power cut a lock could then wait for a missing acceptor with every disk whole.

**Left to try.** The second, with a member's word that its list is on disk. The model's rule for floors, two transcripts (`helping_after_the_floor_rose` and `lookup_by_id_alone`) and the planted bugs about *forgotten* would change with it.
And the first, for only the aborts that the acceptors chose alone after the replacement, which a list would have to name.
