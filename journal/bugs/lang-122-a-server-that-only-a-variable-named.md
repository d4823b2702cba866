# lang-122. A pool that only `PGPORT` named was taken for the agent's database

**How it showed.** With no connection string, and `PGPORT` for another server, a statement inside a transaction wrote to the agent's database and committed. It was so in Python, also with `PGHOSTADDR`, and in TypeScript, also with `pg.defaults`. Found from a lead of the tester of the agent and its libraries.

**Cause.** A pool that names no database has the agent's, and is not probed. The libraries' lists of what names one lacked these.

**Fix.** They are listed. Such a pool is probed, and is refused if it is for another server or database ([lang-101](lang-101-a-pool-for-another-server.md)).

**Test.** `test_a_server_that_only_a_variable_names_is_not_taken_for_the_agents` (Python), and "a pool that only PGPORT or pg.defaults names is not taken for the agent's database" (TypeScript).

**Cost.** Such a pool must be able to connect to its server.

**Attacked** by a tester, on real processes. It held with two real servers.
