# limit-11. A standby that does not apply or sync is counted as holding votes

**Open.** The review of the documents' warnings found it. A standby whose SQL thread has stopped goes on acknowledging, and nothing says so until a failover.

**Cause.** The store sees only the primary, which hears only from the standby's I/O thread.

No fix has been tried. The store needs a connection to each standby, to check its settings and its SQL thread. That would also give warning of [sql-8](sql-8-held-parts-stop-a-standby.md) and [sql-403](sql-403-a-standby-with-a-filter.md).

**Test.** `TestNoVoteRestsOnAStandbyThatDoesNotApply`, which is marked as a known bug.
