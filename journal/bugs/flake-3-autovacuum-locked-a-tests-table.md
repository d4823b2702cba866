# flake-3. Autovacuum locked a test's table

**Fixed**, in the test. Found by a run of the tests on a crowded machine.

**How it showed.** `TestARestartedReplicaFindsItsPartsHoweverLargeTheyAre` failed once with a lock time-out. That run's output was not kept.

**Cause.** The test prepares 4,000 inserts and allows no conflict. Each trial is rolled back, so autovacuum finds the table empty, and locks it to shorten it. If that lasts 10 ms, a part gets `ErrConflict`, as it should.
With autovacuum every second and six busy loops on the server's core, the same prepares failed in one run of three. In that run `pg_locks` showed the batch waiting for an autovacuum worker's lock on the table.

**Fix.** The table has `vacuum_truncate = false`, as the store's own tables do. Five runs under the same load then showed no wait. Two other tests that prepare many inserts have the setting too. No limit, workload or assertion changed.
