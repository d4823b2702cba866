# sql-3305. Every joined call aborts while maintenance locks `keelwright_claim`

**Open.** It is a cost of the fix of [limit-15](limit-15-a-used-ticket-at-another-replica.md), which the check of that fix measured. The aborts are true.

**How it showed.** While `REINDEX TABLE` or `LOCK` held that table in PostgreSQL, a joined call with no key aborted after 0.2 s, and `run` made no other try. At 9d016a19 the same call committed at once.

**Cause.** Each call records its ticket in that table before its handler runs, and waits 200 ms for the lock.

**Test.** None.
