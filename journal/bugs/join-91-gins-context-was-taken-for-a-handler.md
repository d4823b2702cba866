# join-91. A guarded handler under Gin was refused if its goroutines used Gin's context

**How it showed.** A handler gave a copy of its `gin.Context` to a goroutine, which ran a statement with it. The try aborted, and the error asked for a guard that was already there.

**Cause.** [join-86](join-86-a-handler-on-another-goroutine.md) took any of a router's code on another goroutine for a handler that had been moved. That included the context's `Value`.

**Fix.** `Value` does not count.

**Test.** `TestAGuardedHandlerMayGiveGinsContextToItsGoroutines` (`verify/e2e/middleware`), with a stand-in. Gin 1.13.0 was run by hand, and a handler that it moves with `Next` is still refused.

**Cost.** None.

Somebody else ran ten more set-ups of Gin and Echo, with contexts that were copied, nested and embedded. None was wrongly refused. One half commit is left to [join-57](join-57-a-panic-that-leaves-no-sign.md):
middleware that calls a handler's function directly on a new goroutine, with no `Next` and no guard there. Its stack is that of a handler's own worker. Only Gin's context used to give it away, and the request's never did.
