# lang-10003. The probe passed with a read-only pool

**Fixed.**

**How it showed.** A pool's sessions became read-only after its first probe. Every transaction then failed, and the replica stayed ready. `keelwright database check` also passed a read-only role in PostgreSQL, whose service is never admitted.

**Cause.** The agent tried a pool only until that had worked once. The check did not read `default_transaction_read_only`.

**Fix.** When work cannot begin on a loan, for another reason than a lack of room or a lost race, the next probe tries the pool again. The check refuses a read-only default. `postgres.Open` did so too at first, which failed the test of [sql-224](sql-224-claims-expired-on-an-old-primary.md), and would have kept a restarted service from its held parts.

**What is unchanged.** A pool that only its driver makes read-only, as by psycopg's `read_only` or JDBC's `setReadOnly`, is ready. It [can join](lang-45-a-read-only-pool-could-write.md), which is all that a service that only reads needs, and a probe cannot know whether the handlers write.

**Tests.** `test_a_replica_is_not_ready_once_its_pool_is_found_to_have_become_read_only` (Python) and `TestAReadOnlyRoleFailsTheCheck`. The fix is the agent's, so all libraries have it.

**Cost.** None while the pool works.
