# core-2203. A move changed a row through a foreign key that it did not look for

**Fixed.** The attempt to break the fix of [shard-2101](shard-2101-a-foreign-key-reaches-a-row-that-stays.md) found it.

**How it showed.** In MariaDB and MySQL, a move deleted a row of another database, by a cascade. In PostgreSQL it set to NULL a column whose key named a partition. The command reported success.

**Cause.** The stores looked only for keys from the shard's own database, and to the sharded table's own name.

**Fix.** They look in every database of the server, and at the table's partitions and heirs, and at any table of which it is a partition.

**Tests.** `TestAMoveFindsAForeignKeyFromAnotherDatabase` and `TestAMoveFindsAForeignKeyToAPartition` (`verify/e2e/shards`).

**Cost.** In MariaDB and MySQL a move reads the keys of the whole server, and the store's user needs `SELECT` on each table that refers to a sharded one. In PostgreSQL, a key that is unique only within its partition can stop a move needlessly.
