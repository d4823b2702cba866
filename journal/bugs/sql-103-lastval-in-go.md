# sql-103. In Go, `lastval()` gave another connection's id

**How it showed.** A joined call inserted on one `sql.Conn`, another connection of the same call inserted too, and `lastval()` on the first gave the second's id. So did MariaDB's `LASTVAL` and `PREVIOUS VALUE FOR`.

**Cause.** They share a session. [lang-15](lang-15-lastval-of-another-connection.md) had fixed this only in the agent's proxy.

**Fix.** In PostgreSQL, a transaction whose connection is not the last one's begins with `DISCARD SEQUENCES`, in the same round trip, so the function fails (`mark`, in `store/internal/sqlwork/savepoint.go`).
MariaDB cannot discard them. There the statement is refused unless its connection was the last to insert or to draw a value (`checkResults`, in `store/mysql/admit.go`). That does not tell one sequence from another, or read routines.

**Test.** `TestLastvalNeverGivesAnotherConnectionsID` (both stores).

**Cost.** In PostgreSQL, a sequence with a `CACHE` above 1 loses its cached values at each such change, and at the start of each joined transaction.
