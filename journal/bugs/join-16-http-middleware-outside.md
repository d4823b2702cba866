# join-16. A database transaction that was begun in front of `kwhttp.Handler` survived an abort

**How it showed.** Found by looking for join-4 in HTTP. Middleware began a transaction for each request, and the joined handler wrote through it. `Run` said that nothing was applied, and billing had a charge.

**Cause.** The transaction was begun before the request had joined, so it was a plain one. The driver noticed only if a statement came with the joined context.

**Fix.** The driver notes each plain transaction under its context's `Done` channel. `kwhttp.Handler` refuses a request that has one open, and says how to reorder.

**Tests.** `TestWhatAnHTTPServicesOwnMiddlewareWritesAbortsWithTheTransaction` (`verify/e2e/middleware`).

**Cost.** None now. The fix of [join-27](join-27-in-front-of-the-http-handler.md) has replaced this one.
