# limit-18. `Join` in middleware can commit half a handler

**A limit.** Verdict of a second reading (model-labelled): confirmed. Go tells nobody else of a panic that has been recovered.
Its test is `TestMiddlewareOfPlainFunctionsAbortsUnlessItHidesThePanicAltogether` (`verify/e2e/middleware`).

The usual kinds of middleware are refused, and one made of plain functions cannot be. The review of the documents' warnings found it.

**Cause.** Middleware inside the function can hide a panic, and the function then returns nil.

**Fix.** Each statement and call looks at its stack. The try aborts if it got there from `Join` through a `ServeHTTP`, Gin's `Next` or an Echo route, so such a program fails its first test. To refuse a response that is written inside the function was rejected. It would break handlers that answer there, and miss one that writes nothing.

**Why the rest has no fix.** One function writes a row and returns nil. Another writes the same row, panics before its second, recovers and returns nil. Go tells nobody else of a recovered panic, so both show the same statement, result and response. The first must commit, and the second must not.

**Test.** `TestJoinInMiddlewareDoesNotCommitHalfAHandler`, and `TestMiddlewareOfPlainFunctionsAbortsUnlessItHidesThePanicAltogether` for what is detected of the limit.

**Cost.** A walk of the stack for each statement of a joined HTTP handler, which was not timed. A harmless wrapper that calls `ServeHTTP` inside `Join` is refused too.
