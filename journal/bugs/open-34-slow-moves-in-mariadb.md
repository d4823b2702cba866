# open-34. Under load, `shard add` is slow in MariaDB

**Open.** [The audit](../audit-findings.md#the-audit-at-b633fa1b-and-2497dd81) found it, in its scenario `mariadb-shards-kills`.

**Cause.** One is known. A held part in MariaDB may have lost its shared lock on its slot, so a drain waits for every part in the store, of any slot. One slow part therefore fails the move, and the next has half as many slots.
That was not what took the time in the last run of the scenario (seed 3473046056, on four cores). There every drain succeeded, a move of 32 slots kept them closed for about two seconds, and both commands ended within the limit.

**Not tried.** A drain could pass over the parts that have not begun to prepare. But the server frees their locks before it lists them, so a mistake there would lose rows.

**Test.** `TestAMoveDoesNotWaitForASlowPartOfAnotherSlot` (`verify/e2e/shards`), whose case of MariaDB is marked as a known bug.
