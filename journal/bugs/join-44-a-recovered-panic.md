# join-44. An HTTP handler that panicked could commit its first half

**How it showed.** A handler wrote a row and panicked, and middleware recovered and answered 500. The caller went on, and `Run` committed the row. The guide says that a panic aborts the try.

**Cause.** Since [join-27](join-27-in-front-of-the-http-handler.md) all of a server's middleware runs inside the joined call, and that includes the recovery which most routers have. So the call seemed to return.

**Fix.** When the response is given a header, a status or its first bytes, `kwhttp` looks at the stack. If a panic is running the deferred function that does so, the call fails, as in gRPC.

**Test.** `TestAnHTTPHandlerThatPanicsAbortsTheTryThoughMiddlewareRecovers` (`verify/e2e/middleware`).

**Cost.** A walk of the stack for each such call in a joined handler. A handler that panics on purpose to give an error status now aborts the try.
Code that recovers, and does not touch the response until its deferred function has returned, is not seen: see [join-55](join-55-a-server-error-kept-half.md) and [join-57](join-57-a-panic-that-leaves-no-sign.md).
