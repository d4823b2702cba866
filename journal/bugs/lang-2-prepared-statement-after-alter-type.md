# lang-2. After a column changed its type, a prepared statement read and wrote wrong values

**How it showed.** After `int` became `bigint`, adding 1 to a balance of 1010 committed a balance of 1. After it became `real`, 3600 was stored as 5.045e-42.

**Cause.** The proxy parses a statement afresh for each use. The server then inferred the new types, while the driver kept the binary forms of the old.

**Fix.** The proxy has each statement described as it is parsed. It keeps the parameters' first types, as the server does. If the result's columns differ from the first, it gives PostgreSQL's own "cached plan must not change result type", and the statement is undone (`store/postgres/proxy/exchange.go`).

**Tests.** `TestAPreparedStatementWritesTheRightValueAfterAColumnChangesItsType` (`internal/agent`), and `aPreparedStatementReadsTheRightValueAfterAColumnIsWidened` (Java).

**Cost.** One more message for each use, in the same round trip.
