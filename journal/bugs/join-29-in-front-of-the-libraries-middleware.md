# join-29. What middleware wrote in front of a library's own survived an abort

**Partly open.** In Python, a write still survives if middleware in front of Keelwright's hands it to another thread or task.

**How it showed.** Found by looking for [join-27](join-27-in-front-of-the-http-handler.md) in Java, Python and TypeScript. A filter counted each request in the database, and the count stayed after an abort.

**Cause.** Code in front had no scope, so it got a plain connection.

**Fix.** Each library now knows of a ticket before its middleware runs, and refuses statements, joined calls and further transactions outside that middleware. Java hears of it from a `ServletRequestListener`, which `KeelwrightFilter.install` adds with the filter. TypeScript hears of it from Node's channel `http.server.request.start`. WSGI and ASGI have no such hook, so Python looks for the request among the arguments of the calls in progress. Another thread or task has none of those calls.

**Tests.** `whatAFilterInFrontWritesDoesNotSurviveAnAbort` (Java), "what middleware in front of ours writes…" (TypeScript), and `test_what_wsgi_middleware_in_front…` with its twin for ASGI (Python). `test_what_middleware_in_front_writes_in_another_thread…` is expected to fail.

**Cost.** Reading is refused there too. Java's filter has no public constructor. Python walks the stack for each exchange on a plain connection. Node has that channel only for HTTP/1, and a Java filter's other threads are outside the transaction as any are.

**Left to try.** Hooks for each Python server, such as uvicorn, that set a context variable before the application is called.
