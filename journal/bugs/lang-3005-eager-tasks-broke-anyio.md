# lang-3005. Python's task factory broke anyio on a loop with eager tasks

**Fixed.** The outside search of the libraries found it. After the first `run`, httpx failed in any of anyio's task groups. The fix of limit-7 had caused it.

**Cause.** anyio knows the eager factory by its code, and then starts its own tasks lazily. The library's wrapper hid that.

**Fix.** On such a loop the wrapper is itself an eager factory, around a constructor that notes each task.

**Test.** `test_tasks_start_as_they_did_on_a_loop_with_eager_tasks`.

**Cost.** None.
