# join-86. In Go, a handler on another goroutine could commit its first half

**How it showed.** Middleware ran a handler on another goroutine, with no guard there, and answered with no server error although it had stopped halfway. Its first row committed.
So it did with a guard, if the handler began just as the call was ending, and after a panic whose recovery only flushed the response.

**Cause.** [join-75](join-75-a-guard-missed-half-a-handler.md) saw a running handler only through a guard, and nothing asked for one there. The last look at the guards came before the end of the call. `Flush` did not look for a panic.

**Fix.** A call fails if a handler uses its transaction on another goroutine than the call's own or that of `http.TimeoutHandler`, with no guard on that goroutine. No guard begins between the last look and the end. `Flush` looks.

**Test.** More cases in `TestARecoveryThatSaysNothingCommitsNoHalfOfAHandler` and `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing`, and `TestAHandlerThatBeginsAsItsCallEndsCommitsNothing` (`verify/e2e/middleware`). `TestAPlainServerNeedsNoGuard` is the control. Gin 1.13.0 and Echo 4.16.6 were run by hand.

**Cost.** Such middleware needs a guard after it, even if it always waits for the handler. The error says so. If the handler leaves all its statements to further goroutines, no stack shows it, which is part of [join-57](join-57-a-panic-that-leaves-no-sign.md).

Somebody else has tried to break it, and found that it caused [join-91](join-91-gins-context-was-taken-for-a-handler.md). After that they ran ten set-ups of Gin, Echo and `http.TimeoutHandler`, a hundred calls each, four at a time and with the race detector. Each always committed or was always refused, as the guide says.
