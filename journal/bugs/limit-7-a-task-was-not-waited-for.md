# limit-7. Python committed half a handler that did not wait for its task

**Fixed.** The review of the documents' warnings found it. Transfers committed with their debit and no credit.

**Cause.** A scope looked only for requests in progress.

**Fix.** It fails if a task or an executor's job that it has started is unfinished. A thread counts only if it holds the handle, since libraries start workers on first use. The work of the application's own queue cannot be seen. Nor can a promise in Node, or a stage in Java that has yet to be submitted, so the same slip remains there.

**Test.** `test_started.py`.

**Cost.** The library gives each event loop a task factory. At the first transaction it also wraps `Thread.start` and `ThreadPoolExecutor.submit`, which it used to leave alone. Background work needs `outside`.
