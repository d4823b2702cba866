# open-12. A write with a kept `Outside` context outlasts an abort

**A limit, and refused where it can be seen.** Verdict of a second reading (model-labelled): confirmed. On another goroutine, a slip and a background worker make the same call.
Its test is `TestTheOutsideContextThatRunWasGivenCannotWriteForItsTry` (`verify/e2e/middleware`).

[The search for lost contexts](../lost-context.md#what-is-left) left it.

**Fix.** A function may use no context that is older than itself. On the goroutine of `Run`'s function or of a joined handler, an `Outside` context or an ordinary request's that was marked before the function began is refused, and aborts the try.
In a store's own handler it is refused too. A function that uses another transaction's context fails both. [The design](../older-contexts.md) has the options and the costs.

**Why the rest has no fix.** On another goroutine, two programs make the same insert with an `Outside` context. One is a background worker that owns the context. The other was started by the function, and meant the insert for the transaction. The context and the statement are the same. A driver that Keelwright was never given shows it nothing at all.

**Tests.** `escapes_test.go` in `verify/e2e/middleware`, and `function_test.go` in `internal/scope`. The worker in `TestTheOutsideContextThatRunWasGivenCannotWriteForItsTry` shows the limit.

**Cost.** A function that means to use a kept context must call `Outside` on it again.

**What failed.** At first only the context that `Run` itself was given was refused, and the rest was called a limit, since a function that records its attempt looks like one that slips. But the first can say so with one call. To have `Outside` take a function was rejected, since a program could keep that one's context too.
