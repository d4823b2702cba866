# core-9005. A change of seat that is half agreed can keep a dead member's seat empty

**Open.** It came with [spares](../spares.md#who-decides), and was shown once on real processes. No transaction failed.

**How it showed.** In a group of four, a member was paused until its seat was due. Another was killed at that moment, and the first went on. Two spares waited, and the dead member's seat stayed empty for the 13 s that we watched.
Within 0.2 s of that member's return, the healthy one lost its seat.

**Cause.** This is read from the code and the order of the logs. A change that a member has accepted may have been chosen, so it must be finished before any other. That takes a majority without the suspected member, and so in a group of four it takes the dead one.
The death must fall within one ballot.

**Until it is fixed,** bring the dead machine back. `replace` should also end the wait, since it begins a new turn.

**Test.** None.
