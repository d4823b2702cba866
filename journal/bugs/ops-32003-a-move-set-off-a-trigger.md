# ops-32003. A move set off a trigger for deleted rows, which freed sold seats

**Fixed** in PostgreSQL. It was found by the search of the operator's tools at `aeb32630`. MariaDB and MySQL have [ops-32103](ops-32103-a-move-sets-off-a-trigger-in-mysql.md).

**How it showed.** A booking took a seat from a local table, and an `AFTER DELETE` trigger gave it back. `keelwright shard add` exited 0, and 12 sold seats were free again.

**Cause.** A move writes and deletes with the application's triggers on, and counted only the deletions.

**Fix.** If a sharded table has a trigger for inserts or deletions that does not name `keelwright.moving`, the move counts every row that the application's function writes, in any table. It declines if those are more than it moves.

To switch the triggers off takes a superuser, and would switch off foreign keys too. To refuse every trigger would stop those that only check. To refuse every write outside the sharded tables would stop functions that keep a local total on purpose.

**Test.** `TestAMoveSetsOffNoTriggerThatChangesARowWhichStays` failed at both ends before. `TestATriggerThatWritesNothingHoldsUpNoMove` is its control.

**Cost.** None for a booking. A move makes one more query for each page, or four beside such a trigger.
