# lang-124. In Java, a result set from before a transaction wrote outside it

**Closed** by one rule for every interface of `java.sql` ([java-boundary.md](../java-boundary.md)). The tests are `anArrayFromBeforeTheTransactionCannotWriteWithinIt` and `aLargeObjectFromBeforeTheTransactionCannotBeWrittenWithinIt`. What follows is its history.

**How it showed.** `updateRow` was called inside `run`, on a result set from before it. The write was not refused, so no abort would have undone it. The same went for a statement from that result set's `getStatement`. Found from a lead of the tester of the agent and its libraries.

**Cause.** A plain connection's statements were guarded, but not their result sets.

**Fix.** Those are wrapped too, and `insertRow`, `updateRow` and `deleteRow` are refused as `execute` is. The rows can still be read.

**Test.** `aResultSetFromBeforeTheTransactionCannotWriteWithinIt`.

**Cost.** Outside a transaction too, each call on a result set or on the database's metadata goes through a proxy. That was not measured. Use `unwrap`, and not a cast, to get the driver's class.

**Attacked** by a tester, on real processes. There were two ways round, since a result was wrapped by its declared type. The result set of a refcursor, from `getObject`, is now wrapped too (`aRefcursorFromBeforeTheTransactionCannotWriteWithinIt`). A second tester found that refcursors still work, also with Spring and HikariCP.

**What that left open.** `getArray(…).getResultSet().getStatement()` gives the driver's own statement. If its connection is from before the transaction, what it writes inside `run` survives an abort. `anArrayFromBeforeTheTransactionCannotWriteWithinIt` is marked as expected to fail. Wrapping arrays was not tried: applications cast them to the driver's class, an array has no `unwrap`, and the driver looks at its class when it is passed back as a parameter.
