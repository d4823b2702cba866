# open-12. A write with a kept `Outside` context outlasts an abort

**A limit.** The likeliest slip is now refused. [The search for lost contexts](../lost-context.md#what-is-left) left it.

**Fix.** Background work gives `Run` a context from `Outside`, and the function could use that in place of its own. On the function's goroutine this is refused, and aborts the try. Other goroutines may share the context. To have `Outside` take a function was rejected, since a program could keep that one's context too.

**Why the rest has no fix.** In the middle of `Run`, two programs make the same insert with an `Outside` context that they made earlier. One is recording the attempt, which must outlast an abort. The other meant it for the transaction. The context, the goroutine and the statement are the same. So it is with another request's context, which that request may be using. A driver that Keelwright was never given shows it nothing at all.

**Tests.** `TestTheOutsideContextThatRunWasGivenCannotWriteForItsTry`, and `TestAKeptOutsideContextCannotWriteForATry`, which is marked.

**Cost.** Each such try reads its goroutine's number, as does each use of that context meanwhile. A function that means to use it must call `Outside` again.
