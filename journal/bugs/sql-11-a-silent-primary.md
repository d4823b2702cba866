# sql-11. After a failover from a silent primary, parts stayed held

**How it showed.** The new primary answered at once, and a part stayed held for 30 to 40 s. With a frozen first host in the connection string, the second was never reached.

**Cause.** Each dead connection took a call's whole 10 s, and nothing limited the time for one host.

**Fix.** Each store pings on a connection of its own, twice a second (`store/internal/sqlstore/watch.go`). After 1.5 s of silence it gives up its calls and drops its connections. Each of several PostgreSQL hosts gets a second. An interrupted PostgreSQL connection now leaves its pool within a second or two, where the driver would wait 15 s.
The reservation store has one connection, whose batches already give up after 3 s, and so needed only the limit for each host (`store/postgres/internal/hosts`).

**Considered.** A limit of 2 s on each call cannot tell a silent server from a slow disk, and fails calls that would have succeeded.

**Tests.** `TestAPartIsFinishedWithinFiveSecondsOfAFailoverFromASilentServer` (all three SQL stores) and `TestTheStoreFindsThePrimaryWhenTheFirstHostIsSilent` (both for PostgreSQL).

**Cost.** One more connection for each store. A server that pauses for 1.5 s is reconnected to. One connection that goes silent by itself still costs a call 10 s.
