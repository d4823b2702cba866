# sql-3302. In Java, a call that is sent again after a timeout on `allOf` can still count twice

**Fixed.** The fix of [lang-3104](lang-3104-different-calls-were-taken-for-a-repeat.md) reopened this part of limit-17, and the check of that fix found it.

**How it showed.** One commit had both charges, in two programs that aborted before that fix. In the first, each request gets a new `X-Request-Id`. In the second the two requests are equal, the one that was given up was the argument of a `thenCombine`, and the program later joins only the other future of that stage.

**Cause.** `SentCalls` compares every header. `Pending.taken` marks all calls that any stage of a future was combined with, even if nobody has joined that stage.

**Fix.** That fix is undone, so lang-3104 is open again.

**Test.** `aCallThatIsSentAgainWithANewRequestIdCountsOnce` shows the first.
