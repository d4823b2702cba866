# core-65. One service's credential could occupy an acceptor with its marks

**How it showed.** In a review. A credential opened its 1,024 sessions, and each posted a mark ten times a second. The acceptor had to send 20 million marks a second,
which took several seconds of its one thread for each second, so every other transaction would have waited.

**Cause.** Posts were limited for each session, and each costs as much as its service has sessions. [part-29](part-29-many-replicas-stalled-the-acceptors.md) made that cheaper, and did not bound it.

**Fix.** Each credential has a share of a million marks a second, and a change of state counts for 512. Beyond that its sessions wait their turn. A verdict still takes work away as soon as it is on the board.
A change to a binding now has only that service's sessions looked at.

**Test.** `TestAServiceThatPostsOnEverySessionCannotOccupyAnAcceptor` (`internal/protocol/hostile`), and a planted bug.

**Cost.** By arithmetic, some 700 busy replicas use up one credential's share. Their boards are then late, and a newcomer waits longer: 800 that started together were all let in after 3.7 s, in simulated time ([core-84](core-84-a-newcomer-ousted-a-crowded-service.md)). Each further credential has a share of its own.
