# core-92. An acceptor that has not met a service tells its abort without a witness

**Open.**

**How it showed.** In an attack on [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). A member rejoined with an empty disk and a profile from before the services were added, while they were down.
It told a client *aborted*. It lost its disk again and met the replaced machine, and both services applied their parts. Before that fix, any member would have told it.

**Cause.** It takes a service that it has never met not to exist, and so to hold nothing (`acceptor/witnesses.go`).

**Test.** `TestAnAcceptorThatHasMetNoServiceWaitsForAWitnessToo` (`internal/protocol`), which is expected to fail.

**Tried.** To ask those services that it has met, and say nothing if there are none. That passed this test, the protocol's other tests and the simulator's.
But after any replacement, no acceptor would answer a lookup of an earlier transaction whose first service was misspelt. The guarantees promise that answer once all acceptors can talk, and the audit demands it. So it was left out.

**Not tried.** To say nothing only if the member's disk is newer than the series, and leave the answer to the others.
