# lang-250. Through the agent, two harmless statements abort the transaction

**Fixed.** The store releases the last savepoint before it writes. Before the agent refuses a text for a word such as `COMMIT`, it asks the server whether that parses.

**How it showed.** Two of the proxy's tests failed when they were ported to lent connections.

- A last statement `SET TRANSACTION READ ONLY`, outside any `BEGIN`, fails the vote. The server ignores it.
- `SELECT 1; COMMIT WHEN` is taken for a commit, and ends the work. The server reports a syntax error, and a savepoint recovers from that.

**Test.** `TestAHarmlessStatementDoesNotEndTheWork` (`internal/agent`).
