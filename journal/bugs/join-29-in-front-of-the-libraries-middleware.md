# join-29. What middleware wrote in front of a library's own survived an abort

**Closed** by [one explicit boundary](../python-boundary.md). A part begins in its wrapped handler, and only that has a handle. So middleware is outside by definition, on either side of the library's own,
and its writes are ordinary ones, with a ticket or without. The tests are those of the class `Middleware` in `sdk/python/tests/test_boundary.py`. The rest of this file describes the marks and the patches, which are gone.

**How it showed.** Found by looking for [join-27](join-27-in-front-of-the-http-handler.md) in Java, Python and TypeScript. A filter counted each request in the database, and the count stayed after an abort.

**Cause.** Code in front had no scope, so it got a plain connection.

**Fix.** Each library now knows of a ticket before its middleware runs, and refuses statements, joined calls and further transactions outside that middleware. Java hears of it from a `ServletRequestListener`, which `KeelwrightFilter.install` adds with the filter. TypeScript hears of it from Node's channel `http.server.request.start`. WSGI and ASGI have no such hook. So Python wraps the methods by which uvicorn and Starlette call their middleware, and sets a context variable there (`_arrival.py`). Elsewhere it looks for the request among the arguments of the calls in progress. Another thread or task has none of those calls, so it also looks as work is handed on, and marks that: in `create_task`, `ThreadPoolExecutor.submit` and `contextvars.copy_context`. That covers `to_thread`, `run_in_executor`, and the timers of asyncio's own loop.
A task whose coroutine is an ASGI call with a ticket is marked from its start. If middleware has had a request before any mark was made, the request cannot join, and the error names that middleware. A plain function is seen as it calls Keelwright's middleware, Starlette or FastAPI (`Entrance`, in `_scope.py`).
As in [join-27](join-27-in-front-of-the-http-handler.md), what ran before that refusal is not undone, but such a service commits nothing until it is put right.

**Tests.** `whatAFilterInFrontWritesDoesNotSurviveAnAbort` (Java), "what middleware in front of ours writes…" (TypeScript), and `test_what_wsgi_middleware_in_front…` with its twin for ASGI, `test_under_uvicorn…`, `test_under_any_server…`, `test_what_wsgi_middleware_in_front_hands_on…` and three named `test_what_middleware_in_front_writes_in…` (Python). `test_a_request_that_middleware_has_had_with_no_mark_cannot_join` shows the refusal, and `test_what_a_plain_function_in_front_writes…` is expected to fail.

**Cost.** Under such a server no middleware may be in front, even if it writes nothing. Reading is refused there too. Java's filter has no public constructor. Python walks the stack for each exchange on a plain connection, for each ASGI request that has no mark, and for each task, job or copy of a context outside a transaction. It changes those three functions, and methods of uvicorn and Starlette, in the whole process. Before Python 3.13, looking at a call's arguments keeps its variables alive until it returns or is looked at again. A task that middleware in front starts for good is refused for good, unless it is started under `outside()`, as one behind the middleware is. Node has that channel only for HTTP/1, and a Java filter's other threads are outside the transaction as any are.

**Not part of this bug.** A thread that is started with no context, a task that is given an empty one, and a worker that reads a queue are outside the transaction behind the middleware too, as the library's page says. Nothing says whose work they do. A mark at `Thread.start` would stay on a worker that one request happened to start, and refuse its work for all the others.

Somebody else checked that, and agrees. The library's page said it of threads before this bug was found, and the write would survive just as well with the middleware outermost, so its place is not the cause.
The fix caused [join-50](join-50-the-search-for-a-request-ran-the-applications-code.md), [join-51](join-51-fields-of-a-request-took-away-its-mark.md) and [join-52](join-52-a-mark-stayed-on-a-servers-thread.md).

**Tried.** Marking wherever a context is copied, which is the fix above. It cannot be complete: `asyncio.Future`, `asyncio.Task` and uvloop copy it through Python's C interface, which has no hook, and a copy has no link to its source. Only a mark as the request arrives covers those. Uvicorn has its hook. Hypercorn 0.13 and Daphne 4.0 need none, since they make the request's task in a call that has the request; that was checked by hand, and has no test.

**Why the rest has no fix.** Such middleware runs before any of the library's code, and leaves nothing that the library can see: its callback's context is the server's own, and the stack is the same as with nothing in front.
To refuse every request that has no mark would refuse those servers altogether, and still not undo the write.

Somebody else has tried to break the refusal, and the argument. That did not hold for a plain function that calls the middleware itself, since it is on the stack at that moment. It is now refused too. The argument holds for what is left.

A third reader tried the refusal of every request that has no mark. The marked test still failed, since its callback writes before the request reaches the library, and a server with nothing in front could no longer join. It was not kept.
