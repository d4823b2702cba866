# sql-123. The store's own question replaced FOUND_ROWS(), ROW_COUNT() or the warnings

**How it showed.** After `SELECT SQL_CALC_FOUND_ROWS` and an `UPDATE`, `FOUND_ROWS()` gave 1 where a session gives 3. `ROW_COUNT()` gave -1 in a prepared statement, in `GET DIAGNOSTICS` in a procedure, or after a write in a branch that was not taken. Warnings were lost after a statement that uses no table.

**Cause.** The fix of [sql-19](sql-19-tables-without-transactions.md) asks about the catalog before each statement. It used another connection only before the statement that asks for the result, and did not know every way to ask.

**Fix.** It also uses another before a statement with no table, and once a transaction has used `SQL_CALC_FOUND_ROWS` or `FOUND_ROWS()`. A statement that asks for the count of a plain `SELECT` after a write in between is refused (`store/mysql/results.go`).

**Test.** `TestAHandlerGetsTheResultsThatASessionWould` (`store/mysql`).

**Cost.** More questions take one of the connections for outcomes, each for about half a millisecond.

**Tried.** To ask with `DO`, `SET`, `IF`, `VALUES` or `SHOW`. Each replaces `FOUND_ROWS()`.

**Attacked** by somebody else. That found [sql-165](sql-165-more-results-were-replaced.md).
