# sql-341. In MariaDB, writes that could not reach a full-text index were refused

Found by a tester who attacked the fix of [sql-335](sql-335-a-restart-lost-a-parts-full-text-entries.md), on real processes. That fix caused it.

**How it showed.** `INSERT INTO users` was refused because `posts` had a `FULLTEXT` index and a cascading key to `users`. So was an `UPDATE` of a parent's other columns, and an `UPDATE` or `DELETE` that only joined such a table.

**Cause.** An ancestor was treated as if it had the index itself, and every joined table as if it were written.

**Fix.** A write to an ancestor counts only if it deletes a row or assigns a referenced column, and a key cascades that. A joined table does not count in `DELETE other FROM`, or if every assignment names another table (`store/mysql/cascades.go`). What is less plain is still refused, such as a write to an ancestor through a view.

**Test.** `TestAWriteThatCannotReachAFullTextIndexIsAllowed` (`store/mysql`).

**Cost.** Reading the catalog takes two more queries if there is such an index.

**Attacked** by a tester, with sql-342. Of 57 statements, all 40 that reach the child were refused, and 15 of the 17 harmless ones committed.
