# sql-131. In the reservation store, a column's default swallowed the lock time-out

**How it showed.** A default called a function that catches every error. It skipped its write to a locked row, and the part committed.

**Cause.** The fix of [sql-115](sql-115-a-reservations-trigger-swallowed-a-time-out.md) thought that only a trigger or a `Custom` could run such code.

**Fix.** Anything else that depends on a routine counts too, and so does code in another procedural language (`MaySwallow`, in `store/postgres/reserve/program.go`).

**Test.** `TestNoLockTimeoutIsSwallowedInADefault` (`store/postgres/reserve`).

**Cost.** More databases have sql-115's cost.
