# lang-13. What a TypeScript handler wrote after it responded was not part of the transaction

**How it showed.** A write 20 ms after `response.end` failed, and the transaction committed without it. One in the callback of `end` survived an abort.

**Cause.** The middleware waited only while a query was in progress, and the response's listeners ran outside the scope.

**Fix.** It waits up to a second for the handler's promise, and then aborts. Express hides that promise, so `src/express.ts` wraps the two methods through which Express calls handlers, and a version that lacks them is refused. The handler's `finish` and `close` listeners run inside the scope before it ends, which also lets `await pipeline(…, response)` return.

**Tests.** "a handler that writes within a second of responding…", "…in the callback of end", and the two about a route of Express (TypeScript).

**Cost.** The library depends on a private class of Express. A handler hears `finish` before its response is really sent. Work that a handler starts and does not await, such as a timer's, still gets an `EndedError`, as in `run`.
