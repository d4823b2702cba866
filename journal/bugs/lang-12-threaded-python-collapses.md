# lang-12. Threaded Python collapses under load when it has several cores

**Partly open.** One cause is removed, and the application still falls behind on a busy machine. No answer is wrong, and its agent frees its locks in time.

**How it showed.** It is the audit's finding 23. At its share of 400 bookings a second, the Flask application commits everything on one core, and much less on several.

**Cause.** Once threads queue for the interpreter's lock, each call that gives it up hands it to another core. Without its C extension, psycopg makes 76 such calls for one borrowed connection and one statement. Flask's server and the sockets make the rest.

**Fix.** `sdk/python/src/keelwright/_libpq.py` rebinds the functions of libpq that never wait, so that they keep the lock. The application then slept 120,000 to 150,000 times in a run, where it had slept 395,000. An earlier trial of it, on three cores, committed 100%. On four cores of a machine with a load average near 100 it committed 39 to 76% in four runs, against 100% on one core. The audit's `libraries-…` scenarios [still fail](../audit-findings.md#the-whole-audit-at-80f1a25).

**Tests.** `test_reading_rows_does_not_hand_the_interpreter_to_another_thread` (Python) shows the part that is fixed. `TestAThreadedPythonApplicationKeepsUpOnSeveralCores` (`internal/agent`, without the race detector) measures the rest, and is marked as one that may fail.

**Cost.** It changes private names of psycopg, in the whole process.

**Tried.** Fewer calls into libpq, by sending the scope's `SET` in one. That alone committed 36%, and with the rebinding 54%. It also blocks gevent's loop, so it was not kept. Left to try: psycopg's C extension, a server with a bounded pool of threads, and a quiet machine.
