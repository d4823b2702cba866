# lang-15. `lastval()` on one connection gave the id that another had inserted

**How it showed.** Two connections of one scope each inserted a row, and the first was told the second's id.

**Cause.** They share the store's session.

**Fix.** Unless a connection was the last to use the session, the proxy sends `DISCARD SEQUENCES`. `lastval` and `currval` then fail (`takeOver`, in `store/postgres/proxy/session.go`).

**Tests.** `TestAConnectionIsNotGivenTheIdThatAnotherInserted` (`internal/agent`).

**Cost.** One more round trip each time that two connections of a transaction alternate. Those functions also fail when the other connection only read.
