# sql-191. In PostgreSQL, a view's `FOR UPDATE` or `nextval` failed unseen beside another transaction

**How it showed.** As [sql-166](sql-166-a-locking-read-failed-unseen.md), but the function that catches every error read a view with `FOR UPDATE` or `nextval`, or called a function with `nextval` as a parameter's default.

**Cause.** The store looked for writes only in the text of routines.

**Fix.** It also looks in the stored expressions of views, policies and parameters (`storedCode`, in `store/postgres/indirect.go`). `COPY` and `REASSIGN` count as writes too.

**Test.** `TestAWriteThatNoRoutineSpellsOutDoesNotFailUnseenBesideAnotherTransaction` (`store/postgres`).

**Cost.** Each reading of the code searches those expressions once more.

**Attacked** by somebody else, who found that a view could hide [sql-213](sql-213-a-logical-message-was-dropped.md) too.
