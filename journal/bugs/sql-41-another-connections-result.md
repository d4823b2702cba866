# sql-41. `LAST_INSERT_ID()` and `ROW_COUNT()` gave another connection's result

**How it showed.** A joined call inserted an order, asked for its id, and got that of a concurrent call's. As a first joined statement, `ROW_COUNT()` counted the store's own row.

**Cause.** All the connections in a transaction share one session, and it is not the one that ran their earlier statements.

**Fix.** The session knows which connection sent each statement. `ROW_COUNT()` and `FOUND_ROWS()` are refused unless the same one sent the last, and `LAST_INSERT_ID()` unless it has sent one that may insert (`checkResults`, in `store/mysql/admit.go`). Each connection has its own id; see [sql-45](sql-45-another-connections-id-by-another-name.md).

**Test.** `TestAJoinedCallIsNotGivenAnotherConnectionsResult` (`store/mysql`).

**Cost.** Code that relied on a pool's giving it the same connection twice may fail.
