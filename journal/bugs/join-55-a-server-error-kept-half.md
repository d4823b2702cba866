# join-55. A handler that was answered for with a server error could commit its first half

**How it showed.** A handler wrote a row and went no further, its caller ignored the answer, and `Run` committed the row. In Go the handler had outlasted `http.TimeoutHandler`, or its panic
was answered into a buffer or after the deferred function had returned, none of which [join-44](join-44-a-recovered-panic.md) sees. In gRPC an interceptor had panicked.
In the libraries, a framework's handler of errors turns an exception into a 500 before our middleware can see it.

**Cause.** No status aborted anything, and a status is all that such code leaves.

**Fix.** A status of 408, or of 500 or more, fails the call (`propagation.ServerError`), and so do the like codes of gRPC. A library gives the status in `end`, and the agent applies the rule. The caller still gets the response.

**Tests.** `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing` and `TestAGRPCInterceptorThatStopsHalfwayCommitsNothing` (`verify/e2e/middleware`), and "a status of 500 aborts, even if it is ignored" in the libraries' conformance suite.

**Cost.** A function can no longer go on after a 503, or after a gRPC error with no code, even if the handler wrote nothing. `end` has a new field, which an older agent refuses.

**Not done.** To discard the service's work and let the function go on, as a decline does. A handler that meant to keep what it wrote would lose it in silence.
