# REPEATABLE READ and SERIALIZABLE in joined work

**Problem.** A joined handler that asked for either level got an error, so it had to be rewritten with row locks before it could join. Work opens before its handler runs, and a transaction's level cannot change after its first query.

| option | why |
| --- | --- |
| An option of the store that sets the level of all its work. | Not chosen. Code that expects READ COMMITTED can be wrong at a higher level: it takes an advisory lock, and then reads from before the lock. |
| Send the opening with the first statement, when the level is known. | Not chosen. A call must learn before its handler runs that its work is elsewhere, and must have recorded its ticket. |
| Roll back and open again, if the application has done nothing yet. | Chosen. Other work pays nothing. |

These were only argued. The session keeps the work's lock between the two transactions, so no other replica can take the work.

**What one snapshot breaks.**

- *The floor.* The vote must read it after its fence row, in a later snapshot. So such a vote sends the fence row first, and asks an inspection on another connection. `TestWorkWithAnOldSnapshotSeesTheFloor` repeats a part that was committed and forgotten after the snapshot.
- *A second transaction* would miss what had committed since the first began, and a loop that retries would fail for ever. It is refused, and `Run` retries instead.
- *`LOCK` as a first statement* is the usual way to get a snapshot after a lock. Here the opening has taken it already, so that is refused.
- *A shard* must see each slot's latest owner, and refuses both levels.

**A wrong guess.** We took an idempotency key to be claimed first, and so had work make its claims again as it reopens. But `Run` claims the key after its function. So that step serves only a caller of `Work.Claim` that comes earlier, and what matters is the claim that comes later, under the snapshot.

**Not built.** The agent still refuses both levels. Its opening on a lent session has more state to carry over.
