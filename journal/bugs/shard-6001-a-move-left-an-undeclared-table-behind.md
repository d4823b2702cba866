# shard-6001. A move left the rows of an undeclared table behind

**Refused.** Only a line in the guarantees had guarded it.

**How it showed.** A migration added a table whose rows belong to customers, and nobody declared it. `shard add` succeeded, and the new owner answered without those rows.

**Cause.** A move looked only at the tables that were declared as sharded.

**Fix.** The source refuses to close a slot, and again to give it away, while a table is declared neither as sharded nor as local. In PostgreSQL that covers the whole database but another store's schema. In MariaDB and MySQL it covers the store's database, which is all that a sharded table can be in. The embedded store places every key.

**What we considered.** To check at `Start` would stop a service for a migration tool's table, when only a move does harm. A marker function for each local table would keep that table from being dropped.

**Test.** `TestNoSlotMovesUntilEveryTableIsDeclared` (`verify/e2e/shards`).

**Cost.** Two readings of the catalogue for each move of up to 32 slots, and a list to keep.
