# ops-3004. A PostgreSQL shard that lacked `TRIGGER` locked its table every two seconds

**Fixed.** It came with the shards' guard, and was never released.

**Found by** the third outside search of the operator's tools.

**How it showed.** Beside one slow caller, unrelated calls took over a second.

**Cause.** The shard keeps trying to add its guard, and the server locks the table before it checks the privilege.

**Fix.** The store asks for the privilege first.

**Test.** `TestAShardThatMayNotAddItsGuardDoesNotWaitToLockTheTable` (`verify/e2e/shards`).

**Cost.** None.
