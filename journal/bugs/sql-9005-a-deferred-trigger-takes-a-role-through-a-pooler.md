# sql-9005. Through a pooler, a part whose deferred trigger takes a role stays held

**Open.** No data is lost.

**How it shows.** A deferred trigger runs `SET LOCAL ROLE`, and the store connects through PgBouncer as a role that is no superuser. The part gets a vote of yes. Its commit and its abort both fail with `ErrNeedsSession`, so it keeps its locks.

**Cause.** The vote checks the role just before `PREPARE TRANSACTION`, which then runs the trigger. A prepared transaction belongs to the role that it ended under, and [through a pooler](../postgres-through-a-pooler.md) the store cannot take another to finish it.

**What was considered.** `SET CONSTRAINTS ALL IMMEDIATE` before the check would run the triggers earlier, but not as a commit runs them. To refuse every database that has a deferred trigger would turn away many whose triggers take no role.

**What to do.** Start a replica that connects directly, which finishes the part. Then have the trigger put the role back, or use a `SECURITY DEFINER` function in place of `SET ROLE`.

**Test.** `TestAPartWhoseDeferredTriggerTakesARoleCanBeAbortedThroughAPooler`, which is marked.
