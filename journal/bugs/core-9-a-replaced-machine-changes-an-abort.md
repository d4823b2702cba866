# core-9. A replaced machine that returns changes an abort

**Partly open.**

**How it showed.** The old machine met only a member that had lost its directory. The client had been told *aborted*, and both services applied their parts.

**Cause.** All the acceptors together abort without any store recording it. The old machine had never heard of the transaction's series, and nothing showed that it had been replaced since. So two bad disks counted as one.

**Fix.** A series' id has a stamp that counts the group's replacements (`protocol/era.go`), and the services keep that id with their parts. A member that knows neither the series nor that many replacements counts as lost, so the transaction waits for a member that knows better.

**Tests.** `TestAReplacedMachineThatReturnsCannotChangeAnOutcome` (`internal/protocol`), and the planted bug `replacement-leaves-no-stamp`. In the model this is a disk that is known to be bad, of which F+1 never give a wrong answer.

**Cost.** A series' id has 32 random bits where it had 47. Its opener draws again if it knows the id. `Hello`, `Catalog` and the disk's record each grew by a few bytes. No abort waits any longer.

**What is open.** A transaction that began before the replacement, and of whose abort no service hears until the old machine and the emptied one have met: `TestAReplacedMachineCannotChangeAnAbortFromBeforeItsReplacement`, which is expected to fail.
Those two and the stores then hold exactly what they would if the emptied member had helped to commit it, and were the only bad disk. There they must commit, to release the locks.
The one way out is to tell a client *aborted* only once a store has recorded it. But then it is told nothing while the services are down, though every acceptor is up, and the guarantees and the simulator both demand an answer there.
