# join-4. What a gRPC service's own interceptor wrote survived an abort

**How it showed.** An interceptor opened a database transaction for each call. `Run` said that nothing was applied, and billing had a charge.

**Cause.** `ServerOptions` put its interceptors last, so the others ran before the call had joined.

**Fix.** It joins first, so chained interceptors run in the transaction. A second interceptor comes last, to see a panic before any of them recovers it. gRPC runs the one of `grpc.UnaryInterceptor` before all others, so a call with a ticket is marked even earlier (`sdk.MarkUnjoined`). With a marked context, writes, joined calls and further transactions fail, and the error says what to change.

**Tests.** `TestWhatAGRPCServicesOwnInterceptorWritesAbortsWithTheTransaction` (`verify/e2e/middleware`).

**Cost.** A chained interceptor that turns a call away now does so after it has joined, so the caller decides whether the try goes on, as with HTTP. A marked context may still run a `SELECT`, for authentication, but [only one that writes nothing](join-25-a-select-that-writes.md).
