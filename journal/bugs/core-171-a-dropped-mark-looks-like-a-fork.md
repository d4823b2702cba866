# core-171. A restored store was taken for a fork, once a board had dropped an old mark

**Partly open.**

**How it showed.** In the simulator's seed 3023003557, at e1cd6f65. A store with two replicas had been restored, after many restarts. One replica then said that the store had forked, which stops a service until an operator chooses. No outcome changed.

**Cause.** A board keeps only four dead writers in each state. One acceptor dropped the mark that said that a writer from before the restore had been set aside, and another still had that writer as serving.
Just then one replica set the other aside, since both had waited out the old store. That one asked anew, and one that has served takes any such writer for a second store (`judgeOwn`, in `participant/sharing.go`).

**Fix.** A participant remembers the count at which it saw a writer set aside. That writer shows no fork unless its count is higher, it is live, or it has set the participant aside.
In all else it counts as serving, so it is waited for and then set aside on every board. That is stricter than if the board had kept the mark. The seed passes with this, at e1cd6f65.

**Tests.** `TestAMarkThatABoardHasDroppedIsNotTakenForAFork` and `TestAMarkThatABoardHasDroppedHidesNoFork` (`internal/protocol`), and the planted bug `verdict-outlasts-work`.

**Cost.** Such a replica waits for a verdict, or two seconds, where it used to stop. No format changed.

**Tried.** To treat the writer as set aside for as long as it is not live. That hides a real fork: a writer that never heard the verdict goes on to serve another store, and dies. Three cases of the second test fail with it.
Nor would anybody post the verdict again, so the writer would be given work if it came back.

**What is open.** If the participant does not remember the verdict, since the board that missed it was out of reach, or has a higher count: `TestAMarkThatWasDroppedUnseenIsNotTakenForAFork`, which is expected to fail.
Its boards and its store are then exactly as if that writer had served another store while the participant was away, so no rule of the participant's can help. Boards would have to keep every dead writer's mark, without bound.
