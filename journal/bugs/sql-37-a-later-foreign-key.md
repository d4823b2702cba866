# sql-37. A foreign key that was added while the store ran could lead to a held row

**How it showed.** A part's row referred to one that another part had only claimed, and got a vote. When that claim aborted, the part could never commit. With `ON DELETE CASCADE`, a claimed row would go with it.

**Cause.** The reservation store read foreign keys only in `Open`. [sql-30](sql-30-held-rows-collided.md) looked again for indexes and triggers alone.

**Fix.** A batch looks for new foreign keys to the tables that have claims, and compares its rows with the held ones in those columns.

**Test.** `TestAForeignKeyThatIsAddedWhileTheStoreRunsDoesNotLeadToAHeldRow` (`store/postgres/reserve`).

**Cost.** In each batch, a lookup in the catalog for each pair of a `Unique` and a declaration that adds rows. [sql-49](sql-49-a-reference-that-the-arguments-hid.md) was a hole in this.
