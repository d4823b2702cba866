# core-171. A restored store was taken for a fork, once a board had dropped an old mark

**Fixed.** A restore now raises the generation, and an earlier one's marks do not count; see [the rule for stores](../store-identity.md). The test is `TestAMarkThatABoardHasDroppedShowsAForkOnlyInItsOwnGeneration`. What follows describes the state before that.

**How it showed.** In the simulator's seed 3023003557, at e1cd6f65. A store with two replicas had been restored, after many restarts. One replica then said that the store had forked, which stops a service until an operator chooses. No outcome changed.

**Cause.** A board keeps only four dead writers in each state. One acceptor dropped the mark that said that a writer from before the restore had been set aside, and another still had that writer as serving.
Just then one replica set the other aside, since both had waited out the old store. That one asked anew, and one that has served takes any such writer for a second store (`judgeOwn`, in `participant/sharing.go`).

**Tests.** `TestAMarkThatABoardHasDroppedIsNotTakenForAFork` and `TestAMarkThatWasDroppedUnseenIsNotTakenForAFork` (`internal/protocol`), which are expected to fail.

**Tried.** Two fixes. Each hides a real fork, which is far worse than this bug.

- To treat a writer that was once seen set aside as such, for as long as it is not live. It may never hear the verdict, go on to serve another store, and die (`TestAMarkThatABoardHasDroppedHidesNoFork`).
- To do so only while its count has not risen (10739e30). That was undone: see [core-210](core-210-a-remembered-verdict-hid-a-fork.md).

Nor can any rule of the participant's help if it never saw the verdict. Its boards and its store are then exactly as if that writer had served another store while it was away. Boards would have to keep every dead writer's mark, without bound.
