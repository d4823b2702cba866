# ops-6. The admin API forced against an outcome that the acceptor knew

**How it showed.** An acceptor showed *committed*, took an order to abort, and told the service so.

**Cause.** `undecidable` did not read an epoch that was spilled to the archive.

**Fix.** It does.

**Tests.** `TestNothingIsForcedAgainstAnOutcomeInASpilledEpoch` (`internal/protocol/acceptor`).

**Cost.** None.
