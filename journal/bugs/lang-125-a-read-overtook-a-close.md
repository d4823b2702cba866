# lang-125. A read saw what closing another connection had rolled back

**Fixed** by [lending the agent a connection](../lending-a-connection.md). Closing a client is a rollback in its turn. The test is "a write is not dropped because its client is destroyed while another is closing" (`sdk/typescript`). The rest of this file describes the proxy, which is gone.

**How it showed.** A joined handler closed a connection with its database transaction open, and then read on another. In Python, 72 of 900 such reads saw the row that was being rolled back. It was so in TypeScript too, after `release(true)`. Found from a lead of the tester of the agent and its libraries.

**Cause.** A `SELECT` beside the handler's own transaction sees its changes. The library only closed the socket, so the read could reach the agent first.

**Fix.** Python's `close` rolls back first, as Java's does. TypeScript's `release` cannot wait, so the scope's next queries wait until the agent has closed its end, which it does after the rollback.

**Test.** `test_what_closing_a_connection_rolls_back_is_not_read_afterwards` (Python), and "what destroying a client rolls back is not read afterwards" (TypeScript).

**Cost.** A round trip to the agent for such a close. In TypeScript a query that fails in `pool.query` closes its client, so the next may cost one too.

**Attacked** by a tester, on real processes. The fix held for an idle connection, and missed three cases:

- In TypeScript, pg destroys the socket of a client that is released with an error in mid-query, as after a `query_timeout`. Then 50 of 50 reads saw the row. Nothing tells when the agent has rolled back, so the scope's next query is now refused, and the transaction aborts. The test is "a read is refused after a client is destroyed in mid-query with its transaction open".
- In Java, 10 of 200 reads saw it after `Connection.abort`. With a database transaction open, that now aborts the Keelwright transaction. The handler's read can still see the row, but nothing commits. The test is `abortingAConnectionWithItsTransactionOpenIsRefusedClearly`.
- In Python, 11 of 60 saw it after a `close` inside a pipeline, which only queued the rollback. It now waits for it. The test is `test_what_closing_a_connection_in_a_pipeline_rolls_back_is_not_read_afterwards`.

The cost is that the first two abort where the handler alone would go on. TypeScript does so if any query of that loan had `BEGIN` or `START TRANSACTION` in its text, even if that transaction has ended. The agent cannot do this for the libraries, since the read may reach it before the closing does.

The tester also saw that in Python, closing a joined connection with a half-read `stream()` aborts the transaction.

**Attacked again** by a second tester, on real processes. Those three fixes held, with Spring, HikariCP and the pools of pg and psycopg. But in TypeScript, 20 of 20 reads saw the row after `client.end()` in mid-query. That is now refused as a release is. The test is "a read is refused after a client is ended in mid-query with its transaction open". Nobody has attacked this last change.

**Still open.** That tester found two more cases. Both were found too late for a fix to be tried and tested. Their tests depend on timing, and are skipped when the bug shows.

- In Java, `Connection.abort` during the first statement of a database transaction goes unnoticed, since the driver reports no transaction until that statement ends. In a joined handler, 40 of 40 reads saw the row and committed. A fix must know whether a call is in progress on another thread. The test is `whatAbortingAConnectionInItsFirstStatementRollsBackIsNotRead`.
- In TypeScript, a write that waits for another client to close is never sent if its own client is destroyed meanwhile. If the handler ignores that query's error, the rest commits without it. Alone, the write is sent at once and applied. By reading, the first fix's wait causes this. The test is "a write is not dropped because its client is destroyed while another is closing".
