# sql-110. A function's write was dropped in a read-only transaction, or beside another

**How it showed.** In MariaDB, a `SELECT` of a function that writes succeeded in a `ReadOnly` transaction, and the write was undone with no error. So did `SET STATEMENT … FOR INSERT`.
Beside the handler's own open transaction such a `SELECT` succeeded too, and that transaction's rollback undid it. In PostgreSQL the write was lost there if the function caught every error.

**Cause.** The store judged a statement by its first word. MariaDB cannot be made read-only within a transaction, and PostgreSQL's refusal can be swallowed.

**Fix.** The store looks for a write in all the code that the statement reaches (`WritesUnchecked`, in `store/internal/sqlwork/session.go`). In a read-only transaction it fails, as it does in a database of its own. Beside another it takes its turn, as any write does.

**Test.** `TestJoinedStatements/a_function's_write_is_refused_where_it_would_not_be_kept` (both stores).

**Cost.** Such a query is scanned once more. A function that writes only to a temporary table counts too.
