# join-27. What middleware writes in front of `kwhttp.Handler` can survive an abort

**Open.**

**How it shows.** Middleware in front of the handler runs a single statement with the request's context. `Run` says that nothing was applied, and the row stays. So does a database transaction there, if it has a timeout of its own and the handler is behind another.

**Cause.** The statement has committed before any of Keelwright's code sees the request. The driver gets only the context. Package `net/http` puts nothing of the request in that, and has no hook that runs before the first handler, as gRPC has.

**Tests.** `TestAStatementOfAnHTTPServicesOwnMiddlewareAbortsWithTheTransaction`, and the case `both timeouts` of `TestWhatAnHTTPServicesOwnMiddlewareWritesAbortsWithTheTransaction` (`verify/e2e/middleware`). Both are expected to fail.

**What was considered.** To refuse the call afterwards would not undo the statement, and would shut out every service with an access log. To refuse all writes under a request that has not passed the handler would break requests that carry no transaction. With two timeouts the contexts share only ancestors, and in HTTP/2 so do those of different requests.

**Left to try.** Wrap the `http.Server` in place of its routes, so that nothing can come in front. That changes the API.
