# lang-31. `lastval()` gave an id to a connection that had inserted nothing

**How it showed.** As a connection's first statement it gave the id that another connection had inserted, even in an earlier transaction.

**Cause.** The fix of [lang-15](lang-15-lastval-of-another-connection.md) spared a connection's first statement in each scope.

**Fix.** It no longer does (`takeOver`, in `store/postgres/proxy/session.go`).

**Tests.** `TestAConnectionThatInsertedNothingIsGivenNoId` (`internal/agent`).

**Cost.** One more round trip from the agent to its database, for each connection in each scope.
