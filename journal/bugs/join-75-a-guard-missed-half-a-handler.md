# join-75. In Go, half of a handler could still commit past a guard

**How it showed.** A handler wrote a row and never finished, and the row committed, in three ways. Its statements ran on another goroutine, under a recovery of Gin or Echo that had its guard on the outside, as a nested router has.
Or middleware left it running and answered with 429, or in gRPC with `ResourceExhausted`. Or it panicked after its status, and the recovery only added to the body.

**Cause.** [join-57](join-57-a-panic-that-leaves-no-sign.md) looked for a misplaced guard only among a statement's callers. A guard noted a panic, but not a handler that had yet to return. Only the first write of a body looked for a panic.

**Fix.** Each use of the response looks for both a panic and a misplaced guard. A call fails if it is answered while a guard is still running (`propagation.Guard`).

**Test.** More cases in `TestARecoveryThatSaysNothingCommitsNoHalfOfAHandler` and `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing`, and `TestAGRPCHandlerThatIsLeftRunningCommitsNothing` (`verify/e2e/middleware`).

**Cost.** A walk of the stack for each write of a joined response.

Somebody else has tried to break it, with handlers on other goroutines, guards that begin late and each method of the response. They found [join-86](join-86-a-handler-on-another-goroutine.md).
In Python, a background task or a streamed body that raises after the response has begun aborts the try, also behind `BaseHTTPMiddleware`. Java refuses an asynchronous request.
