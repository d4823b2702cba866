# lang-120. In Python, what `run_in_executor` wrote survived an abort

**The patch is gone.** A statement now joins through its handle, in any thread, and a program for the old interface fails at once. A plain statement there is refused by the lent pool. See [work that has lost its context](../lost-context.md).

**How it showed.** An `async` handler gave its blocking query to `loop.run_in_executor`. The row was committed at once, and stayed after the abort. With `asyncio.to_thread` it was undone. Found from a lead of the tester of the agent and its libraries.

**Cause.** The transaction is in a context variable, which `to_thread` copies and `run_in_executor` does not. The library's page excepted only "a thread that you start", and this one is the loop's.

**Fix.** `run_in_executor` takes the transaction along, for that job alone, if the executor is the loop's own or a `ThreadPoolExecutor` (`_arrival.py`).

**Test.** `test_run_in_executor_joins_as_to_thread_does`.

**Cost.** Importing the library wraps that method of asyncio and of uvloop, in the whole process. A job that outlives its transaction gets an `EndedError`, as a task does, unless it is started under `outside()`.

**Not part of this bug.** A job that is given straight to a pool's `submit` is outside, as in Java. The page showed how to give it the transaction, and now says so outright.

**Attacked** by a tester, on real processes. It held under uvicorn, with asyncio and with uvloop, and under Flask. Not tried: Python 3.14's `InterpreterPoolExecutor`, where the wrapped job would probably fail to pickle.
