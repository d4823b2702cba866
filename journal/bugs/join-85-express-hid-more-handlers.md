# join-85. Express hid more handlers, and their first half could commit

**How it showed.** A handler wrote a row, responded, and then waited or threw before its second write. Only the first committed, under Express 4 and 5. Its application or router was wholly behind the middleware, or came from another copy of Express, or it was a callback of `param`.
So it did under Koa, if it ended Node's response itself and middleware in front had set a status.

**Cause.** The library watched only the class `Layer` of the application that had the request as it joined, and Express calls the callbacks of `param` itself. [join-77](join-77-koa-and-a-bundled-fastify.md) knew Koa by the status 404.

**Fix.** The library looks again whenever a router picks a handler, at its application and its route, and at each router that is mounted. It wraps their callbacks of `param` too (`express.ts`). Koa is also known by its callers.

**Test.** Five named "a handler may go on after its response in…", and one more case for Koa (`sdk/typescript`). Express 4 and 5, each mounted in the other, and Koa 3 were run by hand.

**Cost.** A router that only a function of the application calls is not seen as mounted, so its callbacks of `param` are left to [join-79](join-79-a-handler-whose-promise-is-hidden.md), and so is its middleware if it is of a copy that has not been seen.

Somebody else has tried to break it, and found that it caused [join-90](join-90-a-validator-could-crash-a-service.md). No more half commits showed.
