# sql-163. In MariaDB, a `DELETE` that had met a lock could succeed and do nothing

**How it showed.** With a random `max_statement_time`, 269 of 2,493 deletions of one row returned no error and deleted nothing (MariaDB 10.11.19). A handler, a step and a joined call then each took a slow `DELETE` of a locked row for done.

**Cause.** The store waits for less than a second by setting that limit, which may be as short as 1 ms. If it is reached while a `DELETE` is being planned, the server says that no row matched. We could not make an `INSERT`, an `UPDATE` or a `SELECT` do so.

**Fix.** Nothing is kept that may have reached the limit (`errMayBeCut`, in `store/mysql/wait.go`). For a handler's second run, the store reads the session's count of time-outs, which had every one of the 269.
For a repeated statement it goes by its own clock, and ends the work with a conflict. A `max_statement_time` that the application sets has the server's fault as it would without Keelwright.

**Test.** `TestADeleteThatRanOutOfTimeIsNotTakenForDone` (`store/mysql`).

**Cost.** A handler's second run takes one more round trip, and two readings of the session's status. A repeated statement that ends within its round trips of the limit gets a conflict.

**Attacked** by somebody else, by reading only. No fault was found.
