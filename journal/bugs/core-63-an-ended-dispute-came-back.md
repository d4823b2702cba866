# core-63. A dispute that had ended came back after the retention

**How it showed.** In a review. A lying service disputed a presumed abort before one acceptor, which then went away. The others told a client *aborted*.
When that acceptor returned after the retention, another service's part waited for an operator, and `force --commit` had it applied. Every disk was whole.

**Cause.** That an abort was told is forgotten with its epoch's list, and a dispute is kept for good. So the dispute outlived what had ended it.

**Fix.** A member forgets that an abort was told only once every member has saved that. Until then it takes in no dispute of it.

**Test.** `TestADisputeThatAnAcceptorBringsBackDoesNotReopenAnAbortThatWasTold` (`internal/protocol`), and a planted bug.

**Cost.** Those records stay while an acceptor is away. The fix needs whole disks, as [core-25](core-25-a-false-dispute-opens-force.md)'s does: a disk that goes back past a whole retention can still bring such a dispute with it.
