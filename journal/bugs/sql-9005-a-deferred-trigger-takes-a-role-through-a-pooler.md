# sql-9005. Through a pooler, a part whose deferred trigger takes a role stays held

**Fixed** for code that the store can read. No data was lost.

**How it showed.** A deferred trigger runs `SET LOCAL ROLE`, and the store connects through PgBouncer as a role that is no superuser. The part gets a vote of yes. Its commit and its abort both fail with `ErrNeedsSession`, so it keeps its locks.

**Cause.** The vote checks the role just before `PREPARE TRANSACTION`, which then runs the trigger. A prepared transaction belongs to the role that it ended under, and [through a pooler](../postgres-through-a-pooler.md) the store cannot take another to finish it.

**What was considered.** `SET CONSTRAINTS ALL IMMEDIATE` before the check would run the triggers earlier, but not as a commit runs them. To refuse every database that has a deferred trigger would turn away many whose triggers take no role.

**Fix.** Through a pooler, the store refuses a statement that leads to a table whose deferrable trigger leads to a local setting of the role. The error says to use `SECURITY DEFINER`. A superuser can finish any part, and is not refused.
If the trigger is in another language, or under a second old, a replica that connects directly must still finish the part.

**Test.** `TestAPartWhoseDeferredTriggerTakesARoleCanBeAbortedThroughAPooler`.

**Cost.** A trigger that puts the role back is refused too.
