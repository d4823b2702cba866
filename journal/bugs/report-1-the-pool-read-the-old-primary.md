# report-1. After a MySQL or MariaDB switchover, the pool denied confirmed writes

**Fixed.** It is [outside-1002](outside-1002-the-pool-was-on-the-standby.md)'s mistake, in the other store.

**How it showed.** The old primary stayed up, and read-only. The store moved to the new one, and transactions committed. Twenty seconds later the pool of `OpenDB` still read a balance of 100, where 120 had been confirmed.

**Cause.** The pool's connections were checked only as they were made, and a switchover breaks none.

| option | why not |
| --- | --- |
| Drop the pool's connections when the store finds another server. | An idle replica finds that seconds later, and another may have confirmed a write by then. |
| Ask `@@read_only` before each statement. | It doubles the round trips, and replaces what `ROW_COUNT()` and `SHOW WARNINGS` report. |
| Ask as a connection leaves the pool. | It misses a `sql.Conn` that is kept. |
| A lease. | Chosen. |

**Fix.** A statement of the pool needs its server to have been found writable in the last 100 ms, on a connection of the store's. A store does nothing on a server until it has known it for 100 ms.
The old primary is read-only before the address moves, so its leases are over before any replica confirms a write on the new one. A connection to another server is dropped, and `database/sql` repeats the statement on a new one.
While the address leads to a read-only server, the pool's statements fail, as they do on a PostgreSQL standby.

A replica of `3970b333` does not wait, so beside one a read can be 100 ms stale. Nothing protects against two writable servers.

**Tests.** `TestThePoolDeniesNoConfirmedWriteAfterASwitchover` and `TestThePoolsCheckOfItsServerLeavesTheSessionAlone`.

**Cost.** Nothing for a part or a joined statement. Ordinary statements share at most ten queries a second, so one that follows a pause takes one more round trip. `Open` and a failover take 100 ms longer, and a new connection of the pool one more query.
