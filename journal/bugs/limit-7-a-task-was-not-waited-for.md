# limit-7. Python committed half a handler that did not wait for its task

**Partly open.** The review of the documents' warnings found it. Transfers committed with their debit and no credit.

**Cause.** A scope looked only for requests in progress.

**Fix.** It fails if a task or an executor's job that it has started is unfinished. A thread counts only if it holds the handle, since libraries start workers on first use.

**What cannot be fixed.** Two handlers each write a debit, leave a callback that waits for a timer, and return. One callback will write the credit, and the other will only log, as does the loser of a `Promise.race`. Until it runs they are the same, and the second must commit by then. So it is with a promise in Node, a stage in Java that has yet to be submitted, and an application's own queue. The late work gets an error. The tests that end in "is not missing from a commit" are marked.

**Test.** `test_started.py`.

**Cost.** The library gives each event loop a task factory. At the first transaction it also wraps `Thread.start` and `ThreadPoolExecutor.submit`, which it used to leave alone. Background work needs `outside`.

**Left to try.** A second reader agreed for queues and stages. Node could refuse both histories through `async_hooks`, as Python does with tasks, which has not been tried.
