# lang-107. In Java, an abort undid the writes of tasks that its thread ran while it waited

**How it showed.** Transactions ran on the common pool, waited for a future, and declined. Unrelated tasks on that pool wrote audit rows with no error, and 99 of 100 rows were lost. Found by a tester of the agent and its libraries, on real processes.

**Cause.** A worker of a `ForkJoinPool` runs queued tasks while it waits. They found the waiting transaction's scope in the thread.

**Fix.** A scope notes how many queued tasks are on the stack as it is entered. Code under any further one is outside it, as it would be on another worker (`Scope.entered`).

**Test.** `SpringTest.anAbortSparesATaskThatItsThreadRanWhileItWaited`.

**Cost.** A walk of the stack for each statement or call in a transaction, at first only on a worker of such a pool, which was not enough (lang-110). It relies on the name of the JDK's `ForkJoinTask.doExec`, and was tested on Java 17.
