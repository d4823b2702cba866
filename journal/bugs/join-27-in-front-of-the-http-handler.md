# join-27. What middleware wrote in front of `kwhttp.Handler` survived an abort

**How it showed.** Middleware in front of the handler ran a single statement with the request's context. `Run` said that nothing was applied, and the row stayed.

**Cause.** The statement had committed before any of Keelwright's code saw the request, and the context says nothing of a ticket.

**Fix.** `kwhttp.Handler` is gone. `kwhttp.Install` takes the `http.Server`, and puts itself in front of whatever handler that has when it starts, from `BaseContext` and `ConnContext`. So all middleware runs in the transaction. This replaces the search for open transactions of [join-16](join-16-http-middleware-outside.md) and [join-24](join-24-a-timeout-hid-the-transaction.md). Package `h2c` would serve requests behind its back, so no handler is offered a connection for that. For the other languages, see [join-29](join-29-in-front-of-the-libraries-middleware.md).

**Tests.** `TestAStatementOfAnHTTPServicesOwnMiddlewareAbortsWithTheTransaction`, `TestWhatAnHTTPServicesOwnMiddlewareWritesAbortsWithTheTransaction` and `TestNoRequestGoesRoundKeelwrightInHTTP2` (`verify/e2e/middleware`).

**Cost.** The API has changed. An access log does not see the calls that Keelwright refuses, and authentication runs after a call has joined. HTTP/2 without TLS needs the server's `Protocols`. A program that takes the handler out of that server, or replaces the handler and both hooks, has undone the installation. Every joined call is then refused, but what ran before the refusal is not undone, as in a service with no middleware.
