# sql-193. In MariaDB, the store's own queries replaced results that outlast a statement

**How it showed.** A session keeps warnings past a statement that uses no table, such as `SET @a = f(1)`, and keeps `FOUND_ROWS()` past a routine that skips its query. A handler got no warnings, and a count of 1. So did a routine that asked for the count of a query from before a write.

**Cause.** The fix of [sql-165](sql-165-more-results-were-replaced.md) took a statement to replace the warnings if it had a word such as `FROM` or called a routine, and took a routine to run its query.

**Fix.** Unless a statement is sure to use a table, the store first asks whether there are warnings, and if so uses other connections. It notes the count that it replaces, and gives that back before code that may skip its query or ask for the count. If that would replace another result, asking for the count is an error (`store/mysql/results.go`).

**Test.** `TestAHandlerGetsTheResultsThatASessionWould` (`store/mysql`).

**Cost.** One or two more round trips for a statement that calls a routine, and a second connection if the one before left warnings. To give a count back takes time in proportion to it. After a `PREPARE`, each of the transaction's questions takes a connection for outcomes.

**Attacked** by somebody else, who only read `passCount`, and saw no fault.
