# sql-112. Other code could still swallow the store's lock time-out

**How it showed.** After [sql-101](sql-101-a-lock-time-out-was-swallowed.md), a write to a locked row was still skipped, and the rest committed:
in PostgreSQL by `WHEN lock_not_available`, its code or its class, and in a column's default or a trigger of another schema's table; in MariaDB under the statement's own `SET STATEMENT`, after a compound statement in the same text, by `sql_mode = ORACLE`'s `WHEN OTHERS`, and through trusted SQL that is built as it runs;
and in both if a handler raised another error, which its caller swallowed.

**Cause.** The stores knew too few kinds of handler. And in MariaDB a second `SET STATEMENT` cancels the first.

**Fix.** All of these wait (`swallow.go`, in each store). Only a plain `RAISE` or `RESIGNAL` counts as passing the error on. sql-101's fix had also overridden a `SET LOCAL lock_timeout` of the application's, which now stays if it is longer than the store's.

**Tests.** `TestNoLockTimeoutIsSwallowed` (both stores) and `TestAnApplicationsOwnLockTimeoutStays` (`store/postgres`).

**Cost.** More statements have sql-101's cost. In MariaDB that includes each `EXECUTE` of anything but a literal. A `SET STATEMENT` that has a string, and reaches such code, is refused.
