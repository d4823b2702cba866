# sql-101. A routine swallowed the store's lock time-out, and its write was lost

**How it showed.** A trigger or a procedure that ignores errors met a locked row. In a database of its own it waits. In a Keelwright transaction it skipped its write, and the rest committed with no error.
That went for PostgreSQL's `EXCEPTION WHEN OTHERS`, and for MariaDB's `HANDLER FOR SQLEXCEPTION` and `DO`, in handlers, steps and joined calls. MariaDB's triggers did not lose the write, but are treated alike.

**Cause.** The stores shorten the wait for a lock, and rely on seeing the error. Neither server tells a session that such an error was caught.

**Fix.** A statement that reaches such code has no lock time-out, unless that code is sure to raise an error in its turn (`store/mysql/swallow.go`). The lease or the vote's deadline ends the wait, and no routine can catch that.
[sql-119](sql-119-new-code-swallows-a-time-out.md) has replaced this in PostgreSQL. [sql-112](sql-112-more-ways-to-swallow-a-time-out.md) has more such code, and [sql-113](sql-113-other-refusals-were-swallowed.md) has MySQL.

**Test.** `TestNoLockTimeoutIsSwallowed` (both stores).

**Cost.** Such statements queue for a hot row, and a deadlock between two services that has one in it lasts for up to three seconds. Behind a lock that stays, `Run` failed after two tries and 5.5 s. That breaks no promise: in MariaDB each try's own locks were free after 2.8 s, and a whole part's after 3.1 s.
