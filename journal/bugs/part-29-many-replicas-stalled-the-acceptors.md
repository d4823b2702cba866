# part-29. A service with many replicas stalled the acceptors

**How it showed.** In a review of [check-1](check-1-a-copy-served-beside-its-original.md)'s fix. With 64 idle replicas of one service, each acceptor stopped for over 100 ms every second. A board held only 256 marks, though the guide allows any number of replicas.

**Cause.** For each replica's post, and for each replica at the sweep, an acceptor rebuilt every replica's board, and searched every session for each mark. That is the fourth power of their number.
Each replica also read every other's mark from the database once a second.

**Fix.** A board is built in one pass, and is bounded only by the sessions. Beyond eight replicas, changes of state are shown together every 100 ms, and counts once a second. Work is still taken away at once.
A replica follows only the next few marks, in a ring (see [part-34](part-34-a-fork-hidden-by-stalled-replicas.md)).

**Test.** `TestAServiceMayHaveHundredsOfReplicas` (`internal/protocol`), with 260.

**Cost.** Beyond eight replicas, a start takes a few tenths of a second more, and a replica whose address comes to lead to a copy is found up to a second later. The boards' traffic still grows with the square of the replicas.
