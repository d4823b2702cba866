# The TypeScript and Python libraries

The agent keeps all the records, so these libraries have one hard job: to make sure that every statement and call which the application
believes to be in a transaction is in it. A statement that misses commits at once, and no abort undoes it.

## How code finds its transaction

| option | for | against |
| --- | --- | --- |
| Hand a connection to each function and handler. | Nothing is hidden. | An existing route, and all that it calls, would need a new argument. That defeats joining. |
| Keep the scope in `AsyncLocalStorage` or a context variable. | `Pool` and `connect` replace the driver's own, and routes do not change. | The context can be lost. |

We chose the second, and closed the ways of losing the context that we know. Each has a test that aborts a transaction and then looks in the database.

- pg runs a callback in the context of its socket, so a query in another's callback would have committed by itself. The pool binds callbacks.
- Node emits a request's events in the context of its parser. The middleware binds them.
- A forgotten `await` would let the vote go out before the statement. A scope counts its queries and calls, and fails if any are left.
  An HTTP handler gets one second more, since responding and then committing or releasing is common.
- psycopg's cursors outlive `close`. Only the libpq connection is pooled, and each loan has a new object around it, so a kept cursor cannot reach the
  next transaction. That costs prepared statements, whose names would clash. We have not measured that cost.
- A forked worker would read its parent's replies. It gets a connection of its own.

Two ways remain, and the guides name them: a connection that did not come from the library, and a thread or a queue that was not given the context.

## A call at the wrong replica is answered with 409

It used to be 421, which is the fitting status. The conformance case for replicas then failed in 9 runs of 16 with the TypeScript library, with "Request body
length does not match content-length header". After a 421, `fetch` sends the request again by itself. Our first guesses were a body that could be read only once, and
garbage collection, and neither reproduced it. It needs a 421 whose body arrives after its headers. Against such a server, in Node 20.20:

| the request's body | failures in 100 |
| --- | --- |
| an `ArrayBuffer` | 85 |
| a `Blob` | 89 |
| a stream, which `fetch` does not send again | 0 |
| none | 0 |

A stream would have hidden the fault in one library. But no HTTP client should repeat these calls by itself, and callers read only the `Keelwright-Refusal` header. So the
status changed, and the case then passed in 16 runs of 16.

## What was left

examples/harborline keeps its hand-written services. They store their data in SQLite and in a file, which the libraries do not support, and they are the tested
example of the agent's plain HTTP endpoints.

**Commits.** The libraries are in `ee955bf` and `21bb1c7`, and the change of status in `65ce794`. Neither library was committed with a connection for each function.
