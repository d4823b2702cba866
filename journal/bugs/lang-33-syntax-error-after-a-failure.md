# lang-33. In a transaction that had failed, a syntax error got another error's code

**How it showed.** Random SQL. The agent gave `25P02`, where the server gives `42601`. Neither runs the statement.

**Cause.** The proxy refuses such statements itself, since the server may not know of the failure.

**Fix.** If the server does know, the proxy has it parse the statement first (`refuseAfterFailure`, in `store/postgres/proxy/session.go`).

**Tests.** `TestAFailedTransactionStillReportsASyntaxError` (`internal/agent`).

**Cost.** One round trip for each statement that follows a failure.
