# lang-44. The proxy ignored `application_name`

**How it showed.** A trigger that records `current_setting('application_name')`, as audit triggers do, saved the agent's name. That was so whether the pool or a `SET` had given another.

**Cause.** The proxy took it for a setting that changes no statement.

**Fix.** The pool's is obeyed as its other settings are. One that is given by `SET` lasts until the scope ends, or its database transaction rolls back (`setName`, in `store/postgres/proxy/session.go`). A rollback to a savepoint undoes it only until that transaction ends, and `RESET` gives the agent's name, since watching for that would cost nearly every pool a round trip for each statement.

**Test.** `TestAStatementSeesItsConnectionsApplicationName` (`internal/agent`).

**Cost.** A `SET` inside a database transaction takes a round trip.
