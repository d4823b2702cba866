# check-50. A lease ends late on a database server that is short of CPU

**Open.** No outcome changes. A server with no processor is among the guarantees' assumptions, but one that the service's own work has swamped is not. [The window](../a-window-at-the-store.md) now bounds the outcomes that such a server owes, but not its rollbacks.

**How it showed.** In the audit's `sql-schema` at 335b50f7 (seed 1865755570), four pieces of work in MariaDB stayed open for 3.3 to 3.57 s. The server's threads were queueing for a processor by 15 to 19 s a second.
That is taken for the cause, since the services' own timers were under 0.1 s late. The statements were not traced.

Such a server makes other things late too. At 510873a7, in `sql-upgrade` (seed 203275154, at 200 a second on two busy cores), 14 calls returned over five seconds after their commits. MariaDB was queueing by 18 s a second, and no lock was late.
[Earlier audits](../audit-findings.md) saw late locks as well.

**Cause.** The lease is 2.7 s, which leaves the server 0.3 s to end a statement and roll back.

**Why it stays.** Only the server can release its locks, so a long enough stall beats any lease. A shorter lease would move the limit, and abort more honest work. That was not tried.

**Test.** `TestALeaseEndsInTimeOnAStarvedServer` (`store/mysql`) stops the server as the lease ends, and wants the lock free within a second of its resuming.
`TestALeaseEndsInTimeOnAServerThatItsOwnWorkHasSwamped` (`keelwrighttest`) has a store that rolls back 50 a second, and is expected to fail.

At its full load, beside a compiler on four cores, `mysql-replicas` (seed 1) had two leases of 3.03 and 3.49 s. That was not traced, and has no mark. The audit's sample then got a third of that load.
