# core-9. A replaced machine that returns changes an abort

**Open.**

**How it showed.** The old machine met only a member that had lost its directory. The client had been told *aborted*, and both services applied their parts.

**Cause.** A wide quorum or a list aborts without any store recording it, and these are F+1 bad disks.

**Tests.** `TestAReplacedMachineThatReturnsCannotChangeAnOutcome` (`internal/protocol`), which is expected to fail.

**Tried.** Telling a client *aborted* only once a store has recorded it passes the test. An abort then waits while its services are down.
