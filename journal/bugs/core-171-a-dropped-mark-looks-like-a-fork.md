# core-171. A restored store was taken for a fork, once a board had dropped an old mark

**Open.**

**How it showed.** In the simulator's seed 3023003557, at e1cd6f65. A store with two replicas had been restored, after many restarts. One replica then said that the store had forked, which stops a service until an operator chooses. No outcome changed.

**Cause.** A board keeps only four dead writers in each state. One acceptor dropped the mark that said that a writer from before the restore had been set aside, and another still had that writer as serving.
Just then one replica set the other aside, since both had waited out the old store. That one asked anew, and one that has served takes any such writer for a second store (`judgeOwn`, in `participant/sharing.go`).

**Test.** `TestAMarkThatABoardHasDroppedIsNotTakenForAFork` (`internal/protocol`), which is expected to fail.

**Tried.** A participant can remember that a writer which is not live was set aside (`mergeBoards`). The test passes with that. It was not kept, since it has not been through the simulator's fresh seeds or an attack.
It would also outlast the revocation of a thief's verdict, so a mistake in it could hide a real fork.
