# sql-25. One joined call stopped an asynchronous MariaDB replica

**How it showed.** With the server's default `binlog_format` and a user with no global privilege, the replica stopped for good at the first joined vote, on a syntax error.

**Cause.** The fix of [record-2](record-2-settings-in-go.md) runs such work at SERIALIZABLE, where the server logs statements, and it logs the vote's own with half of a comment. The store refused that only beside a semi-synchronous standby.

**Fix.** It refuses on any server with a binary log, since a replica may be away, and a restore reads the log too (`logsStatements`, in `store/mysql/isolation.go`).

**Tests.** `TestAnAsynchronousStandbyIsNotStoppedByWorkWhoseReadsLock` (`store/mysql`).

**Cost.** Such a service takes no joined call until the server has `binlog_format = ROW`, or its connection string asks for READ COMMITTED. The error says so.
