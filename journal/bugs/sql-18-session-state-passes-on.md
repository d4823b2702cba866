# sql-18. A session's state passed to the connection's next transaction

**How it showed.** A MariaDB handler turned `foreign_key_checks` off, or set a time zone or a user variable. Other clients' transactions then ran with that. In PostgreSQL a handler's settings and advisory locks for the session did the same.

**Cause.** The connection went back to the pool as it was. Code that would have put it back cannot once its transaction has aborted.

**Fix.** PostgreSQL resets the session after `PREPARE TRANSACTION`. MariaDB's driver cannot reset one, so the server compares its settings, user variables and temporary tables with those of a new session, and a connection that differs is closed (`store/mysql/sessions.go`).

**Tests.** `TestASessionsStateDoesNotReachTheNextTransaction` (both stores).

**Cost.** In MariaDB, about 0.2 ms of the server's time for each part, and a round trip for each abort. A handler that always sets a variable costs a new connection each time. Settings that only affect speed are not compared.
