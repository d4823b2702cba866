# check-50. A lease ends late on a database server that is short of CPU

**Open.** It is a miss against S2. No outcome changes.

**How it showed.** In the audit's `sql-schema` at 335b50f7 (seed 1865755570), four pieces of work in MariaDB stayed open for 3.3 to 3.57 s. The server's threads were queueing for a processor by 15 to 19 s a second.
That is taken for the cause, since the services' own timers were under 0.1 s late. The statements were not traced.

**Cause.** The lease is 2.7 s, which leaves the server 0.3 s to end a statement and roll back.

**Why it stays.** Only the server can release its locks, so a long enough stall beats any lease. A shorter lease would move the limit, and abort more honest work. That was not tried.

**Test.** `TestALeaseEndsInTimeOnAStarvedServer` (`store/mysql`) stops the server as the lease ends, and is expected to fail.
