# sql-340. In MariaDB, a later connection took a transaction's user variables

**Closed.** Connections no longer have sessions of their own to pass on, and `TestAConnectionWithTheTransactionsContextKeepsItsVariablesInAFullPool` passes. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

Found by a tester who attacked the fix of [sql-333](sql-333-connections-shared-their-variables.md), on real processes. That fix caused it.

**How it showed.** A call set `@user` through the pool, began a transaction, read beside it, and then inserted in it. An audit trigger committed `NULL`. Also, overlapping calls that each dropped two temporary tables in one statement were refused.

**Cause.** A session that had gone back to the pool passed to the first connection that ran a statement, and not to the first that was taken out. `checkOwners` read only the first name of a `DROP`.

**Fix.** `BeginTx` takes its session at once. A session is kept for its own connection if that was taken out earlier in the same Keelwright transaction (`seatOf`, in `store/mysql/sharing.go`). A connection that gets a new session brings the variables that it had outside. Every name of a `DROP` counts.
A `db.Conn` with some other context looks like another request's, so it has no claim until it is used. It could therefore still commit a wrong value.
Now it is refused if its session has gone to a later connection, after code that may have set something (`passedOver`).

**Tests.** `TestTheNextConnectionKeepsItsVariablesThoughALaterOneRunsFirst`, `TestAConnectionWithAnotherContextDoesNotLoseItsVariablesUnseen`, and a case of `TestConnectionsInOneTransactionDoNotShareTheirSessions` (`store/mysql`).

**Cost.** No round trips of its own. Such a `db.Conn` is refused even if it reads no variable.

**Attacked** by a tester. Twelve orders of pool, transaction and connection matched plain use, and 914 joined commits under load left no wrong row.

A second tester attacked the refusal. GORM still worked, and 598 transactions on a pool of 8 with a lifetime of 100 ms were not refused.

**What that left open.** That tester found that a `db.Conn` with the right context is refused too, if a later statement waits for a full pool and gets a new connection. `database/sql` opens that one without the statement's context. Nothing is applied. Before the refusal, the same case committed `NULL`.
`Heir` and `Stranger` could compare with the work's own name. That changes who gets a session, and there was no time left to attack it, so it was not tried. `TestAConnectionWithTheTransactionsContextKeepsItsVariablesInAFullPool` is marked as a known bug.
