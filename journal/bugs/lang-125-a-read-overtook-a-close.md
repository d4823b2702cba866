# lang-125. A read saw what closing another connection had rolled back

**How it showed.** A joined handler closed a connection with its database transaction open, and then read on another. In Python, 72 of 900 such reads saw the row that was being rolled back. It was so in TypeScript too, after `release(true)`. Found from a lead of the tester of the agent and its libraries.

**Cause.** A `SELECT` beside the handler's own transaction sees its changes. The library only closed the socket, so the read could reach the agent first.

**Fix.** Python's `close` rolls back first, as Java's does. TypeScript's `release` cannot wait, so the scope's next queries wait until the agent has closed its end, which it does after the rollback.

**Test.** `test_what_closing_a_connection_rolls_back_is_not_read_afterwards` (Python), and "what destroying a client rolls back is not read afterwards" (TypeScript).

**Cost.** A round trip to the agent for such a close. In TypeScript a query that fails in `pool.query` closes its client, so the next may cost one too.
