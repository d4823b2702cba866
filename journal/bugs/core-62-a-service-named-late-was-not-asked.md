# core-62. A service that was named late in a ballot was never asked

**How it showed.** Seed 8713000495 of the simulator. Every disk lost its last writes, and a client was told *aborted* of a commit that a running service had applied.
A lookup's ballot was waiting for the first service, which was down. Just before it gave up, the client submitted the transaction again, and so named the second.

**Cause.** An abort was only presumed if the ballot did not know the services. To know them was taken for having asked them.
A service that connected or answered a moment too late was passed over in the same way.

**Fix.** After a majority has restarted, every abort for want of a record is presumed, unless a service has vetoed it. So the services are always asked before it is told.

**Test.** `TestAServiceThatIsNamedLateInABallotIsStillHeard` (`internal/protocol`), and a planted bug.

**Cost.** Such an abort is told one sync later, and up to half a second later if a service is connected and silent. It gives no cause.
