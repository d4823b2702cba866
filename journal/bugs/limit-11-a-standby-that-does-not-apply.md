# limit-11. A standby that does not apply or sync is counted as holding votes

**Open.** It is fixed in MariaDB and MySQL, and not in PostgreSQL. The review of the documents' warnings found it. A MariaDB or MySQL standby whose SQL thread had stopped, or that did not sync, went on acknowledging, and nothing said so until a failover.

**Cause.** The store saw only the primary, which hears only from the standby's I/O thread.

**Fix.** The store connects to each standby, and [counts one only once it has applied a change](../a-standby-counts-once-it-has-applied.md) and has the settings that keep it. That page has the options and the cost.

**Tests.** `TestNoVoteRestsOnAStandbyThatCouldLoseIt` and `TestOneListedStandbyIsNeededAndIsEnough` (`store/mysql`).

**PostgreSQL** has no filters, and its promotion applies all that was received. Its store does not connect to a standby, so it still trusts one that has `fsync = off` and says that it has synced. The same list of standbys would close that, and has not been tried. `TestNoVoteRestsOnAStandbyThatDoesNotSync` (`store/postgres`) shows it, and is marked as a known bug.
