# join-29. What middleware wrote in front of a library's own survived an abort

**Partly open.** In Python, a write still survives if middleware in front of Keelwright's hands it to another thread or task, unless that middleware runs under uvicorn or within a Starlette application. Even there it survives in a thread that gets no context, as from `run_in_executor`.

**How it showed.** Found by looking for [join-27](join-27-in-front-of-the-http-handler.md) in Java, Python and TypeScript. A filter counted each request in the database, and the count stayed after an abort.

**Cause.** Code in front had no scope, so it got a plain connection.

**Fix.** Each library now knows of a ticket before its middleware runs, and refuses statements, joined calls and further transactions outside that middleware. Java hears of it from a `ServletRequestListener`, which `KeelwrightFilter.install` adds with the filter. TypeScript hears of it from Node's channel `http.server.request.start`. WSGI and ASGI have no such hook. So Python wraps the methods by which uvicorn and Starlette call their middleware, and sets a context variable there (`_arrival.py`). Elsewhere it looks for the request among the arguments of the calls in progress. Another thread or task has none of those calls.

**Tests.** `whatAFilterInFrontWritesDoesNotSurviveAnAbort` (Java), "what middleware in front of ours writes…" (TypeScript), and `test_what_wsgi_middleware_in_front…` with its twin for ASGI, `test_under_uvicorn…` and `test_under_any_server…` (Python). `test_what_middleware_in_front_writes_in_another_thread…` has a server of its own, and is expected to fail.

**Cost.** Reading is refused there too. Java's filter has no public constructor. Python walks the stack for each exchange on a plain connection, and changes methods of uvicorn and Starlette in the whole process. Node has that channel only for HTTP/1, and a Java filter's other threads are outside the transaction as any are.

**Left to try.** Hooks for other servers. One for all would have to run wherever Python copies a context, since a copy has no link to its source. That means replacing `contextvars.copy_context` and each loop's `create_task`, and walking the stack for every task in the process. Even so it would miss a plain thread, which is outside the transaction behind the middleware too.
