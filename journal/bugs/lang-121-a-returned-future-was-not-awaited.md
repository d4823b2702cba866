# lang-121. In Python, a function that returned a future committed without its work

**How it showed.** An `async` function ended with `return asyncio.gather(…)`, with no `await`. The transaction committed with nothing in it, and the tasks then got an `EndedError` that nobody read. Found from a lead of the tester of the agent and its libraries.

**Cause.** The library refused a coroutine or a generator as the function's result, but not a future.

**Fix.** A future is refused too, and the transaction aborts (`refuse_lazy`).

**Test.** `test_a_function_that_returns_a_future_aborts_the_transaction`.

**Cost.** A function cannot return a future, even a finished one. Its result was never used.

**Not part of this bug.** A task that is neither awaited nor returned outlives its transaction, as the page says. The library cannot tell it from one that a driver or a pool starts for itself.

**Attacked** by a tester, on real processes. It held with asyncio and with uvloop.
