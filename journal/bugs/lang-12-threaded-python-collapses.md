# lang-12. Threaded Python collapses under load when it has several cores

**Partly open.** The late answers are fixed. They came from [five waits that kept the server's threads](../overload-through-the-agent.md#where-the-last-late-answers-came-from), and from the server's own queue,
[which the library now sees and empties](../overload-through-the-agent.md#asking-the-kernel-how-long-a-request-has-waited). The tests of that are `test_a_server_that_has_fallen_behind_refuses_new_work_until_it_has_caught_up` (Python)
and `TestAProcessThatIsBehindGetsLittleWorkUntilItStopsSayingSo`. One threaded process can still commit less on several cores than on one. The rest of this file is the earlier history.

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

Two more runs of that seed had only three cores, and left 677 and 419 late answers. The other languages' processes queued for a processor there too, so the runs could not judge a change to the library, and none was made.

**Where the time goes.** With that seed on eight cores of a busy machine, 343 answers were late. The application's listen queue was full, at 128, nearly all the time. The kernel then drops new connections, and their callers try again after 1, 3, 7 and 15 s. So a late request waits before the library has seen it.
The process used 0.6 of a core. A thread that woke waited 12 to 16 ms for the interpreter, and Flask's server needs several such turns for each connection. Its thread ran for 2% of the time, and spent three quarters in `Thread.start`.
These are ranges over spells of 3 s at the start of the scenario, one run each:

| the application | connections accepted a second | wait for the interpreter, ms | sleeps a second |
| --- | --- | --- | --- |
| as it is | 34 to 51 | 12 to 16 | 4,600 to 5,200 |
| with a switch interval of 50 ms | 36 to 46 | 10 to 16 | 3,300 to 4,500 |
| with handlers started in turn, and refused after 250 ms | 53 to 63 | 7 to 13 | 4,000 to 5,200 |
| held to one core | 58 to 86 | 4 to 20 | 1,700 to 2,600 |

Only on one core was the server often waiting for a connection, at 70 to 86 a second. Starting handlers in turn refused up to half of them, and the server still fell behind. A whole run with it, beside other tests, left 1,304 late answers. It was not kept.

A whole run with the application on a core of its own had no late answer from Python, and the slowest lookup took 3.1 s. That shows the cause and is no fix, so the scenario was not changed.
Two answers of TypeScript's were late in that run, by 3.3 and 3.5 s. Both were asked for within 0.4 s of that application's return from a pause of 4 s, in which 266 calls had queued.
Its calls with short limits were answered roughly in the order of their arrival, 3 to 5 s late, until that queue was gone four seconds later, and promptly after that. Other processes were queueing for a processor by 2 to 5 s a second.
So the wait was probably in front of the library, whose limit begins when it is called. The record does not have that moment, so this is not proved.

**Fewer round trips, and fewer handovers.** A borrowed connection takes four round trips for one statement, and gives up the interpreter once for each. These are runs of the marked test, on five cores of a busy machine. Each change was run three times, in turn with the library as it is:

| the application | least committed, % | most committed, % | sleeps, thousands |
| --- | --- | --- | --- |
| as it is (six runs) | 67 | 92 | 144 to 154 |
| with two round trips, by `autocommit` | 85 | 91 | 108 to 111 |
| keeping the interpreter for up to 0.1 ms while it waits for the agent | 58 | 66 | 151 to 154 |
| the same, for up to 0.5 ms | 50 | 57 | 138 to 141 |

Keeping the interpreter made it worse. Half the round trips helped, and still left a tenth uncommitted. That is more than the library could save, since `BEGIN` and `COMMIT` are the application's, and only the scope's `SET` is its own. Neither was kept.

**The library's own threads.** Three more changes were each run three times, in turn with the library as it is. These are runs of the marked test, on four cores of a busy machine:

| the application | least committed, % | most committed, % | sleeps, thousands |
| --- | --- | --- | --- |
| as it is | 94 | 98 | 163 to 167 |
| with a switch interval of 0.5 ms | 88 | 91 | 392 to 393 |
| with the reader and the handlers held to one core | 76 | 99.5 | 142 to 165 |
| with handlers' threads used again | 98 | 99.9 | 170 to 174 |

Only the last helped in every run, so the scenario was run with it, once, with the same seed. It still failed, with 13 late answers against 16 without it. It would also let one handler's thread-local state reach the next. None was kept.

**What could not be tried.** psycopg's C extension is not among the packages of the Debian release that we test on. Nor did we have processors to spare for the scenario: on five cores it left 306 late answers, while the Java application alone queued for a processor by up to 9 s a second.
The one thing known to help is to hold the process to one core, which a library should not do to its application.
