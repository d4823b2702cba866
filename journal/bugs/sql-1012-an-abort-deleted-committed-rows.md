# sql-1012. A claim's abort deleted rows that the application had committed, or was never applied

**Fixed.**

**Found by** the outside search of the SQL stores.

**How it showed.** While a `Claim` was held, the application upserted its row, or inserted a child. The abort deleted the upsert, or the child by a cascade. With an ordinary foreign key the abort failed for good.

**Cause.** The guard let through any update that kept the key. No guard was on the tables that refer to the claims.

**Fix.** Until its outcome, nobody else may change a claimed row or refer to it. [The design](../claimed-rows.md) has the options.
The first fix missed a transaction that ran `SET CONSTRAINTS ALL IMMEDIATE` and then deferred one key by name, so that the guard ran before the server's check. If the guard cannot lock the parent, it now has the server check that key at once.

**Tests.** `TestTheApplicationNeitherChangesNorRefersToAClaimedRow`, `TestNoKeyIsDeferredBeyondItsGuard`, the seeded `TestAnAbortRemovesNoCommittedWrite`, and the others in `store/postgres/reserve/claimed_test.go`. Two older tests had used an update of a claimed row as their control, and now require its refusal.

**Cost.** Such writes fail with `lock_not_available` while the row is held. Each update of a `Unique`'s table, and each write to a table that refers to it, reads the list of held parts. `Migrate` needs the `TRIGGER` privilege on those tables. A key that can be deferred costs one more look at the parent, and cannot be deferred alone in that way. The format of the tables is unchanged.
