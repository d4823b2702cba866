# join-57. A panic whose recovery leaves no sign can commit the handler's first half

**Open.** `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing/recovery_says_nothing` (`verify/e2e/middleware`) shows it.

**How it showed.** A handler wrote a row, answered 200 and panicked before its second write. The recovery of Gin and of Echo leaves a response alone once it has begun, so the row committed.
The same holds for any recovery inside `http.TimeoutHandler` at that point, for recovery that answers with a status such as 400 after its deferred function has returned, and in gRPC for an interceptor's panic that is answered with a code such as `NotFound`.

**Cause.** A server's middleware runs inside the joined call ([join-27](join-27-in-front-of-the-http-handler.md)). Go tells nobody of a panic that has been recovered, so to `kwhttp` the handler has returned.

**Tried.** To look for the panic on the stack ([join-44](join-44-a-recovered-panic.md)) and to judge by the status ([join-55](join-55-a-server-error-kept-half.md)). Both need the recovery to touch the response.
To refuse writes once the response has begun would not help, since the write that matters is the one that is never made. Only code between the recovery and the handler can see it, and `kwhttp` cannot put itself inside a router.

**To avoid it,** write the response last.
