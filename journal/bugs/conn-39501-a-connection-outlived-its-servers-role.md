# conn-39501. After a switchover and another back, old connections were not checked for lost locks

**Partly open:** two servers that swap roles by `read_only` alone count no promotion, so a replica that is paused through two such swaps does not look again. That is known from reading, and no marked test shows it yet. It was found by reading, in the work on [conn-31007](conn-31007-the-old-primary-vouched-for-lost-locks.md). See [the design](../mysql-switchovers.md).

**How it showed.** Only in a test, where one server stands for both. A connection was made, its server was a standby for a while, and then it was the primary again and held a part from another server. Both a handler and the application's pool went on at once.

**Cause.** The look for lost locks was made once for each connection, since none outlives its server. But one can outlive its server's role.

**Fix.** A finding ends at any sign of a switchover, and when the server's count of the statements that stop replication changes. A vote reads that count with the count of migrations, and the pool reads it with its lease.

**Test.** `TestAConnectionIsCheckedAgainAfterItsServerHasBeenAStandby`, with a case for each sign.

**Cost.** Each renewal of the pool's lease has one more statement in its round trip. A `STOP REPLICA` on the primary makes the transactions that are running try again.
