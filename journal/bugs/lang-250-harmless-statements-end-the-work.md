# lang-250. Through the agent, two harmless statements abort the transaction

**Open.** It is new since `28b0bb78`. Nothing is applied, and the caller is told so.

**How it showed.** Two of the proxy's tests failed when they were ported to lent connections.

- A last statement `SET TRANSACTION READ ONLY`, outside any `BEGIN`, fails the vote. The server ignores it.
- `SELECT 1; COMMIT WHEN` is taken for a commit, and ends the work. The server reports a syntax error, and a savepoint recovers from that.

**Test.** `TestAHarmlessStatementDoesNotEndTheWork` (`internal/agent`).
