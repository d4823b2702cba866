# sql-45. A joined call could still get another connection's `LAST_INSERT_ID()`

**How it showed.** It asked through `@@identity` or a function, or the other connection's insert began with `#` or `SET STATEMENT`. A function could also return the id of an earlier transaction.

**Cause.** The fix for [sql-41](sql-41-another-connections-result.md) changed the session's id only before a statement that looked like an insert.

**Fix.** Work begins with the id 0, and each connection gets its own back before any statement (`setSender`, in `store/mysql/admit.go`). The text now only decides whether to refuse a question from a connection that has inserted nothing.

**Test.** `TestEachJoinedConnectionHasItsOwnLastInsertID` (`store/mysql`).

**Cost.** A round trip whenever the next statement is another connection's. An id that was made outside the transaction does not follow its connection in. Where that is not refused, as in a function, it reads as 0.
