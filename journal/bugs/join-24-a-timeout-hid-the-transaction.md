# join-24. A timeout hid a database transaction from `kwhttp.Handler`

**How it showed.** As [join-16](join-16-http-middleware-outside.md), with `http.TimeoutHandler` between the two, or with a timeout on the transaction alone. `Run` said that nothing was applied, and billing had a charge.

**Cause.** A request was known by its context's `Done` channel, and a timeout makes a new one.

**Fix.** The two match if either context descends from the other, within what the HTTP server made (`internal/propagation/plain.go`).

**Tests.** `TestWhatAnHTTPServicesOwnMiddlewareWritesAbortsWithTheTransaction` (`verify/e2e/middleware`). `TestAnotherRequestsDatabaseTransactionKeepsNobodyFromJoining` is the control.

**Cost.** None now. The fix of [join-27](join-27-in-front-of-the-http-handler.md) has replaced this one.
