# lang-20. `SAVEPOINT`, `LOCK` and cursors worked outside the application's transaction

**How it showed.** Random SQL. By themselves they succeeded, where the server refuses them, and such a savepoint could not be rolled back to. A cursor outlived its `COMMIT`, and a read-only transaction could write.

**Cause.** The store's session is always in a transaction.

**Fix.** The proxy gives the server's own error, and obeys `READ ONLY`. The store closes a transaction's cursors as it commits. It first did so with `CLOSE ALL`, which also closed those declared `WITH HOLD`.

**Tests.** `TestCursorsAndSavepointsNeedTheApplicationsOwnTransaction` and `TestAReadOnlyTransactionCannotWrite` (`internal/agent`), and the tests of random SQL.

**Cost.** One more round trip for a read-only transaction. Two differences remain. `SET SESSION CHARACTERISTICS … READ ONLY` is ignored. And in a transaction that has failed, a statement with a syntax error gets `25P02`, and not `42601`.
