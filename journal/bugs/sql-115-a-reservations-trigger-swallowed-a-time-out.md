# sql-115. In the reservation store, a trigger swallowed the lock time-out, and its write was lost

**How it showed.** A trigger with `EXCEPTION WHEN OTHERS` met a row that another program had locked for over 10 ms. It skipped its write, and the part committed with no error.

**Cause.** That of [sql-101](sql-101-a-lock-time-out-was-swallowed.md), whose fix left this store out.

**Fix.** A step in which a time-out was swallowed has taken at least that long. If it has, and it ran a trigger or may have run a `Custom`, and the database has such a handler, the step is undone and run again with no lock time-out (`keelwright_step`, in `store/postgres/reserve/batch.sql`).

**Test.** `TestNoLockTimeoutIsSwallowed` (`store/postgres/reserve`).

**Cost.** In such a database a step that takes over 10 ms runs twice, whether or not it reached that handler. If it does wait, the batch waits with it, for up to its limit of a second.
