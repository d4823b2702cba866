# lang-20. `SAVEPOINT`, `LOCK` and cursors worked outside the application's transaction

**How it showed.** Random SQL. By themselves they succeeded, where the server refuses them, and such a savepoint could not be rolled back to. A cursor outlived its `COMMIT`, and a read-only transaction could write.

**Cause.** The store's session is always in a transaction.

**Fix.** The proxy gives the server's own error, and obeys `READ ONLY`. The store closes a transaction's cursors as it commits. It first did so with `CLOSE ALL`, which also closed those declared `WITH HOLD`.

**Tests.** `TestCursorsAndSavepointsNeedTheApplicationsOwnTransaction` and `TestAReadOnlyTransactionCannotWrite` (`internal/agent`), and the tests of random SQL.

**Cost.** One more round trip for a read-only transaction. Two differences that it left are [lang-32](lang-32-read-only-was-ignored.md) and [lang-33](lang-33-syntax-error-after-a-failure.md).
