# fix-33104. After a freeze, a library's connection that was in use denied confirmed commits

**Partly open.** The fix in `7cb58c54` missed it. The attack on that fix found it, on real processes.

**How it showed.** Seventeen seconds after a switchover by freezing, a Node worker's client and a Python transaction still read from the old primary, and missed a confirmed row.

**Cause.** TypeScript and Java checked a connection only as it left the pool, and Python only while it was idle.

**Fix.** PostgreSQL reports `default_transaction_read_only` unasked, with the answer to the first statement after it changes. When it turns on, the library runs its check before it gives that answer. The check passes if the application itself has made the setting.
A check by the clock inside a transaction was rejected, since it would take the snapshot before a late `SET TRANSACTION` or `LOCK`.

**Still open,** of which only the first has been run. These can still read from a frozen server, and the first two can confirm a write there, as in [fix-33101](fix-33101-a-freeze-lost-writes-in-progress.md):

- In Python, a pipeline that is open at the freeze, which `executemany` is too. No check can be sent inside one. A commit after it is checked.
- In TypeScript, a query object such as a cursor, a statement that one is queued behind, one whose callback is in its configuration, and one whose client is released before it ends. With `pg-native`, any statement.
- A transaction in a session that was read-only already, since the server then has no change to report. In Java that includes one that leaves the pool within 100 ms of the freeze.

**Workaround.** Stop the old primary, or end its client sessions with `pg_terminate_backend` after the freeze and before the promotion.

**Tests.** Python's `test_switchover.py`, TypeScript's `switchover.test.mts` and Java's `SwitchoverTest` failed before. `test_a_pipeline_answers_nothing_once_its_server_is_frozen` is marked as expected to fail.

**Cost.** One check when a session makes itself read-only.
