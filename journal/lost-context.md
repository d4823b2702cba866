# Work that has lost its context, in Python and Node

## The problem

Both libraries refused a plain statement only if its context showed a transaction. Code with no context was taken for ordinary work. So a handler that used its handle,
and also gave a write to such code, committed half with no error. In Python that was a regression, since `28b0bb78` had [patched `run_in_executor`](bugs/lang-120-run-in-executor-wrote-outside.md).

Each of these was found by reading, and then shown against a real cluster. The tests are `test_lost_context.py` and `lost-context.test.mts`.

| library | the plain work was done by | result |
| --- | --- | --- |
| Python | an executor's thread, or a task older than the transaction | It committed at once. |
| Python | such a thread, on a connection that had been taken earlier | The same. |
| Python | such a thread, through the httpx transport | The other service committed at once. |
| Node | a queue that was made at start-up | It committed at once. |
| both | a worker that an earlier ordinary request had begun | The same. |
| both | a worker that the joined request's own middleware had begun | The same. |

The search found one more in Node. A `ROLLBACK` that the library refused left its client in a database transaction, and the pool's next borrower committed those writes.
Such a client is now destroyed when it is released. Python lets every rollback through.

## The rule

It is that of Go and Java. On the lent pool, a statement with no handle must belong to a request that is still being served, or to `outside()`. Any other is refused.

| question | options | choice |
| --- | --- | --- |
| Carry the context to the thread? | Patch each executor, as before, or refuse. | Refuse. A patch covers one kind of queue, and a queue that batches has no one context to carry. |
| On which connections? | All in the process, or the lent pool's. | The lent pool's. Otherwise a third party's library, with its own pool and threads, could not work at all. |
| When is it checked? | At checkout, or at each statement. | At each statement, since a dependency's connection may be handed to a thread. The pool's own callbacks run while a connection is in the pool, and are not checked. |
| How long does a request count? | For whatever it starts, or until its response. | Until its response. A worker that starts on first use would otherwise be ordinary for ever. While a joined handler runs, the rest of its request does not count either. |
| How does Node know a request? | `diagnostics_channel` with `enterWith`, or middleware. | Middleware. `enterWith` would also mark the request's own events, in which a joined handler's listeners run. That was reasoned, and not tried. |
| And a handle with no ticket? | The pool itself, or something that vouches for its statements. | It vouches, until its handler or response ends. Otherwise a handler that passes its handle to a thread would work with a ticket and fail without. |

In Node a query that was made just before the response was refused at first, since its client came after that. It is now judged when it is made.
For SQLAlchemy the handle first vouched by an execution option and a listener. A derived engine sets its isolation level before that listener runs, and was refused. It now gets a stand-in for the pool.

## What is left

- A connection that Keelwright was never given, used from code with no context, is not seen. Nor is another driver. Nothing links either to a request.
- `outside()` is the application's word. Around a queue that handlers use, it lets their writes out.
- A batch that runs in an ordinary request's context is ordinary while that request lasts. A program that puts a handler's write in one is refused whenever the handler is alone or first, so it fails its first test.
- A thread's refusal cannot abort a transaction that it knows nothing of. A handler that ignores the error commits without that write, as it would after any error.

## What held

These were read, and nothing was found: the agent's loans, scopes and sockets, and Java's places, executors and wrapped connections. Node and Java both give a connection that came too late back to its pool, unharmed.
