# limit-11. A standby that does not apply or sync is counted as holding votes

**Fixed.** The review of the documents' warnings found it. A MariaDB or MySQL standby whose SQL thread had stopped, or that did not sync, went on acknowledging, and nothing said so until a failover.

**Cause.** The store saw only the primary, which hears only from the standby's I/O thread.

**Fix.** The store connects to each standby, and [counts one only once it has applied a change](../a-standby-counts-once-it-has-applied.md) and has the settings that keep it. That page has the options and the cost.

**Tests.** `TestNoVoteRestsOnAStandbyThatCouldLoseIt` and `TestOneListedStandbyIsNeededAndIsEnough` (`store/mysql`).

**PostgreSQL** has no filters, and its promotion applies all that was received. But a standby with `fsync = off` says that it has synced, and nothing on the primary differs. So both stores now use the same list (`store/postgres/internal/standbys`).
After each commit of theirs they read the primary's position, and answer once as many listed standbys as the primary waits for have it, and have `fsync = on`. An outcome is still applied at once, and only its report waits.
`TestNoVoteRestsOnAStandbyThatDoesNotSync` (`store/postgres` and `store/postgres/reserve`) shows it.

To match each row of `pg_stat_replication` with an address was rejected: its names need not differ, and one frozen standby of two would stop the service until the primary dropped it. A look once a second would miss the votes that wait for a standby as it starts.

**Cost in PostgreSQL.** With a synchronous standby the list is needed, and each answer takes two more round trips to the primary and a shared one to the standbys. Standbys that take no connections need the operator's word.
In three alternating runs of `-bench Parts/standby/commit` on a busy machine, a part of sixteen callers took 0.73, 0.67 and 0.75 ms, against 0.69, 0.62 and 0.71 ms with only the look at the standby left out. One caller's took 5.3, 4.9 and 6.5 ms, against 7.9, 4.2 and 4.9 ms.

**The outbox's relay** took the primary's word for an event of a local transaction, for which no store has waited. It now asks the listed standbys too, with the stores' code and its own pool's user and settings.
Its module has no driver, so the stores lend it that code (`internal/standbywatch`). Without it, or with another driver than pgx, the relay publishes nothing and says why, unless the list says `trusted`.
To have the store write down what it has seen, as in MariaDB, was rejected: it would need a new table, and would not help a database that has no store.
Each batch takes two more round trips to the primary and one to the standbys. `TestNoEventIsPublishedThatOnlyAStandbyWithoutFsyncHas` (`verify/e2e/outbox`) shows it.
