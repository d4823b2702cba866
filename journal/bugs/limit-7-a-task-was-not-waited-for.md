# limit-7. Python committed half a handler that did not wait for its task

**A limit, and refused where it can be seen.** Verdict of a second reading (model-labelled): confirmed. A callback that will write and one that will not are alike until they run.
Its test is `aStageThatRunsAfterItsFunctionGetsAnErrorAndSendsNothing` in Java, `test_a_callback_that_runs_after_its_function_gets_an_error_and_writes_nothing` in Python, and "a promise that goes on after its function gets an error, and writes nothing" in TypeScript.

The review of the documents' warnings found it. Transfers committed with their debit and no credit.

**Cause.** A scope looked only for requests in progress.

**Fix.** It fails if a task or an executor's job that it has started is unfinished. A thread counts only if it holds the handle, since libraries start workers on first use.
In Node a scope ends one turn of the event loop after its function, and fails if its handle is used in that time.

**What cannot be fixed.** Two handlers each write a debit, leave a callback that waits for a timer, and return. One callback will write the credit, and the other will only log, as does the loser of a `Promise.race`. Until it runs they are the same, and the second must commit by then. So it is with a promise in Node that waits for a timer or a socket, a stage in Java that has yet to be submitted, a callback in Python, and an application's own queue. The late work gets an error. Each library has a test of that error, which names this limit.

**Test.** `test_started.py`, and "a promise that was not waited for, and needs nothing from outside, aborts the try" in `join.test.mts`.

**Cost.** The library gives each event loop a task factory. At the first transaction it also wraps `Thread.start` and `ThreadPoolExecutor.submit`, which it used to leave alone. Background work needs `outside`. In Node each handler takes one more turn of the event loop.

**What failed.** To refuse both histories, by Node's hooks for promises or by Java's unused executors, aborted programs that follow the documents, such as any that uses Prisma. So did waiting for them. [The design](../unawaited-work.md) has the trials.
