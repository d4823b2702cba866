# lang-12. Threaded Python collapses under load when it has several cores

**Partly open.** It no longer collapses at the audit's rate. But `libraries-applications` still has a few late answers when it is short of processors, and at twice that rate several cores still do worse than one. No answer is wrong, and the agent frees its locks in time.

**How it showed.** It is the audit's finding 23. At its share of 400 bookings a second, the Flask application commits everything on one core, and much less on several.

**Cause.** Once threads queue for the interpreter's lock, each that gives it up is slow to get it back. Samples of the threads' stacks showed where that was multiplied. Without its C extension, psycopg gave it up 76 times for one statement. Threads queued for the link's two locks, whose holders were waiting for the interpreter. The one thread that reads replies waited in `Thread.start` for each handler. And Flask's server for development waited there for each connection, in 61 samples of 75.

**Fix.** `_libpq.py` rebinds the functions of libpq that never wait, so that they keep the lock. A writer leaves its line to whoever is writing, the link's other lock is gone, and handlers start with no wait. The test application's server now accepts without that wait too, and has no access log.

These runs had four cores, which the scenario fills, on a busy machine:

| `libraries-applications` | late answers | slowest answer, s |
| --- | --- | --- |
| before, seed 569138525 | 198 | 18.0 |
| with the writer's and the reader's fixes | 123 | 18.0 |
| with the server's too | 8 | 9.5 |
| with no other lock | 12 | 5.0 |
| the same, seed 265227466 | 3 | 3.5 |
| that again | 2 | 4.1 |

The other four `libraries-…` scenarios ran once there, and passed. Of the last five late answers, two were Python's and three TypeScript's, each 3.1 to 3.7 s after a call with a limit under 0.1 s. Up to 437 connections were waiting for Node to accept them, which is before the library has a request.

**Tests.** `test_no_thread_waits_for_another_to_get_its_turn` and `test_reading_rows_does_not_hand_the_interpreter_to_another_thread` (Python). `TestAThreadedPythonApplicationKeepsUpOnSeveralCores` (`internal/agent`, without the race detector) measures the rest, and is marked as one that may fail. It committed 69% before, and 80% and 92% after.

**Cost.** It changes private names of psycopg, in the whole process. Handlers' threads are not `threading`'s, so its hooks for tracing miss them.

**Tried.** Fewer calls into libpq, by sending the scope's `SET` in one, did little and blocks gevent's loop. Left to try: the scenario with processors to spare, and psycopg's C extension.
