# lang-102. Python and TypeScript kept a pool's old settings until they restarted

**How it showed.** After `ALTER ROLE app SET search_path = v2`, new connections wrote to `v2`. Inside transactions the same statements went on writing to `v1`. Found by a tester of the agent and its libraries, on real processes.

**Cause.** Both libraries probed a pool once for each connection to the agent. Java probes each time.

**Fix.** They probe a pool again when the answer is a second old. In Python one caller does so, while the others use the old answer for up to a second more. So a transaction has the settings of a connection that was opened a moment ago, as it might from any pool. `keelwright.psycopg.connect` has no pool, so it probes each time.

**Tests.** `test_a_transaction_follows_a_change_to_what_new_connections_have` (Python), and "a transaction follows a change to what the pool's new connections have" (TypeScript).

**Cost.** A pool that transactions use opens one more connection about every second, and runs its set-up and the probe on it. In TypeScript its borrowers wait for that. If the server refuses the connection, they fail, as the first one always did. `keelwright.psycopg.connect` with a connection string now opens a real connection inside a transaction, as it does outside one. This fix caused lang-111, lang-112 and lang-113.
