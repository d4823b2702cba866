# lang-110. In Java, an abort undid a task that an ordinary thread took back from the common pool

**How it showed.** A request thread gave an audit write to the common pool, began a transaction, waited for the write and declined. Of 50 writes that returned no error, 34 were there. The fix of lang-107 had missed this. Found by a tester who attacked that fix, on real processes.

**Cause.** `ForkJoinTask.get` runs the task itself if it is still queued, on any thread. Only a pool's workers looked for that.

**Fix.** Every thread looks. All 50 are there. So a queued subtask of a parallel stream is outside the transaction on whichever thread it runs.

**Test.** `SpringTest.anAbortSparesATaskThatAnOrdinaryThreadTookBackFromTheCommonPool`.

**Cost.** A walk of the stack for each scope, and for each statement or call in one, on every thread. It was not measured.

**Attacked** by a tester. All 250 writes outside stayed, and tasks that were propagated followed the outcome. The caller's own share of a parallel stream is still inside its transaction, and the other threads' is outside.
