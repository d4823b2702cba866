# lang-11. Under uWSGI, a Python worker's requests never returned

**How it showed.** The transaction committed, and the worker got no answer.

**Cause.** The library relied on `os.register_at_fork`, which a fork in C does not run. The parent read the worker's replies.

**Fix.** It also compares the process id before each use.

**Tests.** `test_a_worker_that_was_forked_in_c_gets_its_answers` (Python).

**Cost.** None.
