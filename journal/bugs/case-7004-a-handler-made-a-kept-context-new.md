# case-7004. A server's handler made a kept context new

**Fixed.** It is a remainder of [open-12](open-12-a-kept-outside-context.md), in which any kept context could write.

**How it showed.** The function of `Run` called `ServeHTTP` on its own server's handler, with an `Outside` context from before it began. The write stayed after the abort. The same context was refused at a statement, and at an HTTP client.

**Cause.** The middleware marks each ordinary request, and dated that mark as new.

**Fix.** A request is as old as the context that it is served with, if that has a mark. A server's own goroutines are in no function, so a marked `BaseContext` changes nothing.
A request whose context has no mark is new, as before, even if a function has made it.

**Tests.** `TestARequestIsAsOldAsTheContextThatItIsServedWith`. The control of `TestAFunctionMayUseNoContextThatIsOlderThanItself` marked a kept context as a request, which is this slip. It now marks a new one, and gives the kept one to `Outside`.
