# sql-41. `LAST_INSERT_ID()` and `ROW_COUNT()` gave another connection's result

**How it showed.** A joined call inserted an order, asked for its id, and got that of a concurrent call's. As a first joined statement, `ROW_COUNT()` counted the store's own row.

**Cause.** All the connections in a transaction share one session, and it is not the one that ran their earlier statements.

**Fix.** The session knows which connection sent each statement. `ROW_COUNT()` and `FOUND_ROWS()` are refused unless the same one sent the last, and `LAST_INSERT_ID()` unless it sent the last that may insert (`checkResults`, in `store/mysql/admit.go`). An insert may leave that id as it is, so each inserting connection first gets its own back.

**Test.** `TestAJoinedCallIsNotGivenAnotherConnectionsResult` (`store/mysql`).

**Cost.** A round trip when another connection inserts. Code that relied on a pool's giving it the same connection twice may fail.
