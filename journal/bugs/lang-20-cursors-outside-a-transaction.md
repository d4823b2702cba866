# lang-20. `SAVEPOINT`, `LOCK` and cursors worked outside the application's transaction

**How it showed.** Random SQL. By themselves they succeeded, where the server refuses them, and such a savepoint could not be rolled back to. A cursor outlived its `COMMIT`.

**Cause.** The store's session is always in a transaction.

**Fix.** The proxy gives the server's own error, and closes a transaction's cursors as it commits.

**Tests.** `TestCursorsAndSavepointsNeedTheApplicationsOwnTransaction` (`internal/agent`), and the tests of random SQL.

**Cost.** One more round trip for a transaction that declared a cursor. One difference remains: in a transaction that has failed, a statement with a syntax error gets `25P02`, and not `42601`.
