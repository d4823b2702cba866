# lang-45. A read-only pool could write, in Java and Python

**How it showed.** A pool that calls JDBC's `setReadOnly`, or sets psycopg's `read_only`, refuses writes. Inside a transaction they committed.

**Cause.** The driver keeps that flag, so the probe of the session's settings did not see it.

**Fix.** The libraries copy it to the connection through the agent, as they do auto-commit.

**Tests.** `DataSourceTest.aReadOnlyPoolCannotWrite` (Java) and `test_a_read_only_pool_cannot_write` (Python).

**Cost.** None.
