# sql-103. In Go, `lastval()` gave another connection's id

**How it showed.** A joined call inserted on one `sql.Conn`, another connection of the same call inserted too, and `lastval()` on the first gave the second's id.

**Cause.** They share a session. [lang-15](lang-15-lastval-of-another-connection.md) had fixed this only in the agent's proxy.

**Fix.** A transaction whose connection is not the last one's begins with `DISCARD SEQUENCES`, in the same round trip, so the function fails (`mark`, in `store/internal/sqlwork/savepoint.go`).

**Test.** `TestLastvalNeverGivesAnotherConnectionsID` (`store/postgres`).

**Cost.** A sequence with a `CACHE` above 1 loses its cached values at each such change, and at the start of each joined transaction.
