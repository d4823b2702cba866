# join-13. Events with one key were published out of order

**How it showed.** A transaction began after another had been told *committed*, and its event was published first.

**Cause.** A saved commit is not yet visible in the database, and the relay saw only what was visible.

**Fix.** The relay holds an event back while an earlier one with its topic and key is undecided. In MariaDB it finds those with READ UNCOMMITTED. In PostgreSQL each leaves a shared advisory lock, which `pg_locks` shows. `outbox/order.go` has the argument.

**Tests.** `TestEventsKeepTheOrderInWhichTheirTransactionsCommitted` (`verify/e2e/brokers`), on both databases, and the cases `undecided` and `bulk` of `TestOutbox` (`verify/e2e/outbox`).

**Cost.** Two more reads for each batch. A transaction that stays open delays the later events of its keys. In PostgreSQL, one that adds 32 or more events with keys delays those of all keys. Both the writers and the relays must have this build.

An exclusive lock on the key would have been simpler. But a busy key would become a hot row, and two keys could deadlock. Here no transaction waits.
