# join-57. A panic whose recovery leaves no sign can commit the handler's first half

**Open.** `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing/recovery_says_nothing` (`verify/e2e/middleware`) shows it.

**How it showed.** A handler wrote a row, answered 200 and panicked before its second write. The recovery of Gin and of Echo leaves a response alone once it has begun, so the row committed.
The same holds for any recovery inside `http.TimeoutHandler` at that point, for recovery that answers with a status such as 400 after its deferred function has returned, and in gRPC for an interceptor's panic that is answered with a code such as `NotFound`.

**Cause.** A server's middleware runs inside the joined call ([join-27](join-27-in-front-of-the-http-handler.md)). Go tells nobody of a panic that has been recovered, so to `kwhttp` the handler has returned.

**Tried.** To look for the panic on the stack ([join-44](join-44-a-recovered-panic.md)) and to judge by the status ([join-55](join-55-a-server-error-kept-half.md)). Both need the recovery to touch the response.

**Why `kwhttp` cannot know.** All that it gives a router is a writer, a request and a context. Every call on those, and on the request's body, was recorded under Gin 1.13.0 and Echo 4.16.6, with whether a panic was on the stack.
A handler that answered 200 and returned gave the same record as one that answered 200 and panicked. The first must commit and the second must not, so no rule about those calls can be right.
Nor does the runtime offer a hook or a count for recovered panics. Only code between the recovery and the handler can tell.

**Rejected.**

- To refuse every write once the response has begun. No working handler would then have a second half to lose there. But middleware that writes or commits after its handler would fail, and that must work (join-27).
- To refuse a joined call that has such a recovery on its stack. That refuses `gin.Default()` altogether, and misses any recovery that is not known by name.
- To add middleware to the router by reflection. Gin fixes a route's chain when the route is added, and a router that is wrapped cannot be reached.

**Left to try.** Middleware for each router, which the application puts inside its recovery, as `kwgrpc` does with its last interceptor. It is new API, and protects only those who add it.

**To avoid it,** write the response last. Or have the recovery set a header from its deferred function, in Gin's `CustomRecovery` or Echo's `LogErrorFunc`. That shows in the record, except inside `http.TimeoutHandler`.
Or use no recovery, since `net/http` has its own.
