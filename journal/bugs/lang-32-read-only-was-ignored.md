# lang-32. Two ways of asking for read-only transactions were ignored

**How it showed.** Writes committed after `SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY`, and after `BEGIN ISOLATION LEVEL READ COMMITTED,READ ONLY`.

**Cause.** The proxy took the first for one of the harmless statements that drivers send. In the second it wanted a space before `READ`.

**Fix.** The first is refused, as a pool with `default_transaction_read_only` is. The second is obeyed (`store/postgres/proxy/statement.go`).

**Tests.** `TestASessionThatAsksToBeReadOnlyCannotWrite` and `TestAReadOnlyTransactionCannotWrite` (`internal/agent`).

**Cost.** JDBC's `setReadOnly` fails if the driver has `readOnlyMode=always` and is in auto-commit mode.
