# lang-18. A deferred trigger ran without its transaction's settings

**How it showed.** A constraint trigger that read a limit from a setting found none, and let too many rows commit. It also had the agent's role and `search_path`.

**Cause.** It ran when the service voted, after the settings had been reset.

**Fix.** If the connection or its transaction has settings of its own, the proxy fires the application's deferred triggers by name as that transaction commits (`beforeCommit`, in `store/postgres/proxy/session.go`).

**Tests.** `TestADeferredTriggerHasTheSettingsOfItsTransaction` (`internal/agent`).

**Cost.** One more round trip for each such transaction or lone statement. The JDBC driver always sends the JVM's time zone, so most Java applications pay it.
