# ops-4001. A move dropped the columns of a table that inherits from a sharded one

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** `shard add` succeeded, and 104 of 200 rows of such a table arrived as rows of its parent, without their own column. The old shard then took writes to that table for slots that it had given away.

**Cause.** The store knew only the declared table. Its digest read the heir's rows by the parent's columns, and a row trigger reaches partitions but no heir.

**Fix.** Each heir counts as a sharded table of its own, so it is guarded, and compared with all its columns.

**Test.** `TestATableThatInheritsFromAShardedOneIsComparedAndGuarded` (`verify/e2e/shards`).

**Cost.** A move stops unless the service's functions put each row in the table that it came from.
