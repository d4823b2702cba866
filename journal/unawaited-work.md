# Work that a handler did not wait for

## The problem

A handler writes a debit, leaves a promise that will write the credit, and returns. The commit lacks the credit ([limit-7](bugs/limit-7-a-task-was-not-waited-for.md)).
Python fails a scope whose task is unfinished. The question was whether Node and Java could do the same without aborting correct programs.

## Node

Each option was a throwaway trial in `Scope.enclose`, on Node 20. `promiseHooks` of `node:v8`, which is what `async_hooks` uses, noted each promise that was made in the scope's context until it settled.
They were looked at one turn of the event loop after the function had returned. The tests were `join.test.mts` and `frameworks.test.mts`.

| option | the marked test | correct programs |
| --- | --- | --- |
| Fail if any promise is pending. | passes | 18 tests fail, among them all eight recipes under load, even with plain `pg`. |
| Fail only if a pending promise has a continuation. | passes | 5 tests fail. The README's recipe for Prisma always aborts, with six pending. So does a query in a `Promise.race` with a timeout, and a log that is sent in the background. |
| Wait up to 250 ms for those, and fail if one uses the handle. | fails, since its event comes later | Prisma's load takes 5 s instead of about 2. Each such handler keeps its locks for the whole wait. Twelve calls that each leave a log to be sent overrun the 2.7 s and abort, where they took 0.2 s. |
| Wait one turn, with no hook, and fail if the handle is used. | fails | All pass. |

The last was chosen. It catches a forgotten `await` whose promise needs no timer and no socket, as in `forEach(async …)` over work that is cached or only computes.

## Java

A stage is not submitted until the one before it completes, so all that the library sees of it is the call of `Scope.propagating`. The trial failed a scope that had wrapped an executor and given it no task.
The marked test passed. But an order with no lines aborted, which is now `anExecutorThatIsWrappedAndGivenNoTaskAbortsNothing`. Nor could that rule notice a second stage of an executor that has run one.

## Why no rule is complete

A handler writes a debit, leaves `quote.then((q) => q.ok ? credit(tx) : log(q))`, and returns. The quote comes after the 2.7 s. Until then, the history in which it is ok and the one in which it is not have the same code and the same memory.
The first must abort, and the second has done nothing wrong. So a rule must abort correct programs, or miss some wrong ones. The same holds for a callback or a queue in Python, and for a goroutine.

Python can afford to abort both where there is a task, since its libraries seldom leave one behind. Node's leave promises behind as a matter of course, and it gives no way to ask whether one holds the handle, short of a snapshot of the heap.
