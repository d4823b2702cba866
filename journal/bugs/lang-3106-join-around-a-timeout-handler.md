# lang-3106. `Join` around `http.TimeoutHandler` could still commit half a handler

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The guard of limit-18 passed any goroutine whose stack had no `Join`.

**Fix.** It now passes only one that has no further handler, or is another request's own. That costs nothing more.

**Test.** `TestJoinInMiddlewareDoesNotCommitHalfAHandler`.
