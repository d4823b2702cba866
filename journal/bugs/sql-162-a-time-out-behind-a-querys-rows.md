# sql-162. In MariaDB, a lock time-out was lost behind the rows of a query

**How it showed.** A handler called a procedure that selects a price and then updates a row, which was locked. It read the rows, checked `rows.Err()`, and deferred `Close`. The part voted prepared without the update, and so did a step.
A handler that took `rows.Next()` for the answer declined for a false reason. Joined calls read all their results, and were not affected.

**Cause.** The store makes a wait fail at once, and relied on the handler to return that error. This one comes only from `Close`, and `Row.Scan` drops it if there was no row. In a database of its own the query would have waited.

**Fix.** The store sees each error of a query's rows in the driver, and a conflict there outranks what the handler returns (`store/mysql/late_errors.go`). A query with `NOWAIT`, `WAIT` or its own `max_statement_time` is left to its caller.

**Test.** `TestALockTimeoutIsNotLostBehindAQuerysRows` (`store/mysql`).

**Cost.** A handler that sees any other conflict in its rows and goes on is run again.

**Attacked** by somebody else. A prepared `CALL` that met a lock after two sets of rows, and whose error the handler dropped, gave a conflict: run.
