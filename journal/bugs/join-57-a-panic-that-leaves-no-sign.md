# join-57. A panic whose recovery leaves no sign can commit the handler's first half

**Fixed** by [the handler's boundary](../go-boundary.md), and its test passes. The rest of this file is from before that.

It still could under a recovery that gives no server error and has no guard inside it, if the router is neither Gin nor Echo, or if its guard is on the wrong side of a recovery that is not theirs.
In gRPC it can only for an interceptor's panic. `TestAnHTTPHandlerThatStopsHalfwayCommitsNothing/recovery_says_nothing` (`verify/e2e/middleware`) shows it.

**How it showed.** A handler wrote a row, answered 200 and panicked before its second write. The recovery of Gin and of Echo leaves a response alone once it has begun, so the row committed.
The same holds for any recovery inside `http.TimeoutHandler` at that point, for recovery that answers with a status such as 400 after its deferred function has returned, and in gRPC for an interceptor's panic that is answered with a code such as `NotFound`.

**Cause.** A server's middleware runs inside the joined call ([join-27](join-27-in-front-of-the-http-handler.md)). Go tells nobody of a panic that has been recovered, so to `kwhttp` the handler has returned.

**Tried.** To look for the panic on the stack ([join-44](join-44-a-recovered-panic.md)) and to judge by the status ([join-55](join-55-a-server-error-kept-half.md)). Both need the recovery to touch the response.

**Why `kwhttp` cannot know.** All that it gives a router is a writer, a request and a context. Every call on those, and on the request's body, was recorded under Gin 1.13.0 and Echo 4.16.6, with whether a panic was on the stack.
A handler that answered 200 and returned gave the same record as one that answered 200 and panicked. The first must commit and the second must not, so no rule about those calls can be right.
Nor does the runtime offer a hook or a count for recovered panics. Only code between the recovery and the handler can tell.

**Fix.** `kwhttp.Guard` is that code, and so are `kwgrpc.UnaryGuard` and `StreamGuard`. When a joined call asks for its transaction or touches its response, `kwhttp` looks among its callers for Gin or Echo.
Under either, a call that has used its transaction fails unless it has passed a guard, and also if their own recovery is nearer than the guard. The error says what to add.

**Tests.** `TestARecoveryThatSaysNothingCommitsNoHalfOfAHandler` and `TestAGRPCInterceptorThatStopsHalfwayCommitsNothing/NotFound`. The first has stand-ins for the routers. Gin 1.13.0, Echo 4.16.6 and chi 5.5.0 were run by hand.

**Cost.** A service with Gin or Echo must add the guard before its calls can commit, even if it has no recovery. Each look takes about 3 µs, and a statement takes a few.

**Why the rest has no fix.** A frame does not show whether its function will recover, so a recovery can be known only by name, and one that the application wrote has none. To demand a guard of every server would not help:
one that is put round the whole router satisfies the demand, and sees no more than `Install` does. To refuse every write once the response has begun would not either, since the half that is lost never asks, and middleware that commits after its handler must work (join-27).

Somebody else has tried to break it, and found [join-75](join-75-a-guard-missed-half-a-handler.md). They agree that the rest has no fix.
A call also fails if it uses its transaction and the router answers it before any guard, as with a redirect. A second guard round the router cures that.

A third reader closed one more case. Inside `http.TimeoutHandler`, a handler that left every statement to other goroutines never had Gin or Echo among its callers. Such a call now fails without a guard, under any router.
So does most middleware that moves a handler to another goroutine ([join-86](join-86-a-handler-on-another-goroutine.md)). It is missed if that handler too leaves every statement to further goroutines: their stacks are those of a plain server's workers, which must commit.
What is left makes the same calls, from the same stacks, as a program that is right.
