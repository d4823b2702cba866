# sql-3305. Every joined call aborts while maintenance locks `keelwright_claim`

**Open.** It is fixed for maintenance that takes under two seconds. It is a cost of the fix of [limit-15](limit-15-a-used-ticket-at-another-replica.md), which the check of that fix measured. The aborts are true.

**How it showed.** While `REINDEX TABLE` or `LOCK` held that table in PostgreSQL, a joined call with no key aborted after 0.2 s, and `run` made no other try. At 9d016a19 the same call committed at once.

**Cause.** Each call records its ticket in that table before its handler runs, and waited 200 ms for the lock.

**Fix.** It tries again for two seconds, which is most of a lease, and keeps no connection in between. After that its error names the maintenance.

**What is left.** While the table cannot be read, a new ticket looks like one that another replica has used. So the call cannot be let through.

**Test.** `TestAJoinedCallIsAdmittedThoughMaintenanceLocksTheClaims` (`store/postgres`), whose longer case is marked as a known bug.
