# limit-18. `Join` in middleware can commit half a handler

**Open.** The review of the documents' warnings found it. It also covers [a kept `Outside` context](open-12-a-kept-outside-context.md).

**Cause.** Middleware inside the function can hide a panic, and the function then returns nil.

**What a fix needs.** Refuse a response that is written inside the function. That has not been tried. It would break handlers that answer there, and miss one that writes nothing.

**Test.** `TestJoinInMiddlewareDoesNotCommitHalfAHandler`, which is marked.
