# lang-12. Threaded Python collapses under load when it has several cores

**Partly open.** Some causes are removed, and on a busy machine the application still falls behind, so `libraries-applications` fails. No answer is wrong, and the agent frees its locks in time.

**How it showed.** It is the audit's finding 23. At its share of 400 bookings a second, the Flask application commits everything on one core, and much less on several.

**Cause.** Once threads queue for the interpreter's lock, each that gives it up is slow to get it back. Samples of the threads' stacks showed where that was multiplied. Without its C extension, psycopg gave it up 76 times for one statement. Threads queued for the link's two locks, whose holders were waiting for the interpreter. The one thread that reads replies waited in `Thread.start` for each handler. And Flask's server for development waited there for each connection, in 61 samples of 75.

**Fix.** `_libpq.py` rebinds the functions of libpq that never wait, so that they keep the lock. A writer leaves its line to whoever is writing, the link's other lock is gone, and handlers start with no wait.

These runs had seed 569138525 and four cores, which the scenario fills, on a busy machine:

| `libraries-applications` | late answers | slowest answer, s |
| --- | --- | --- |
| before | 198 | 18.0 |
| with the writer's and the reader's fixes | 123 | 18.0 |
| with no other lock as well | 138 | 18.0 |

**Tests.** `test_no_thread_waits_for_another_to_get_its_turn` and `test_reading_rows_does_not_hand_the_interpreter_to_another_thread` (Python). `TestAThreadedPythonApplicationKeepsUpOnSeveralCores` (`internal/agent`, without the race detector) measures the rest, and is marked as one that may fail. In one run each, it committed 69% before and 89% after.

**Cost.** It changes private names of psycopg, in the whole process. Handlers' threads are not `threading`'s, so its hooks for tracing miss them.

**Tried.** Fewer calls into libpq, by sending the scope's `SET` in one, did little and blocks gevent's loop. A server for the test application that accepts without waiting for each thread, with a longer queue and no access log, left 2 to 12 late answers, some of them TypeScript's. The other four `libraries-…` scenarios passed once with it. So most of what remains is the wait in Flask's server. But that changed the test's workload, and it was undone.

Two more runs of that seed had only three cores, and left 677 and 419 late answers. The other languages' processes queued for a processor there too, so the runs could not judge a change to the library, and none was made. Left to try: the scenario with processors to spare, psycopg's C extension, and a limit on the handlers that run at once.
