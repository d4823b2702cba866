# sql-321. In PostgreSQL, a read beside a transaction had that transaction's role and settings

**How it showed.** The testers of the Go client and of the agent each found it, on real processes and with no fault. A handler's transaction took a tenant's role, and it then asked the pool whether any tenant had an address.
Alone the answer was yes. Joined it was no, and the duplicate committed.

**Cause.** Both share a session, and the read reset the settings only if it came from a connection that had asked for others.

**Fix.** It always does, inside its savepoint (`readBeside`, in `store/internal/sqlwork/savepoint.go`).

**Test.** `TestAReadBesideATransactionDoesNotGetItsSettings` (`store/postgres`).

**Cost.** A few more statements in the same round trip, for such reads only.

**Attacked** by a tester, in Go on three versions of PostgreSQL and in 144 cases through the agent. All matched a plain server.
