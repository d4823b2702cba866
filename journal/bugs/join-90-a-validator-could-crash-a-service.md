# join-90. A validator of `params` could crash a joined service of Express

**How it showed.** Middleware defined `request.params` anew with `Object.defineProperty`, as `celebrate` does. When the request next reached a router, Express threw a `TypeError` that nothing caught, and the call was never answered.

**Cause.** [join-85](join-85-express-hid-more-handlers.md) made `params` an accessor. One that is given only a value becomes read-only.

**Fix.** The library leaves `params` alone. It looks again when a router reads the request's parsed URL, or sets its route (`express.ts`).

**Test.** "a validator may define the request's params anew, as celebrate does" (`sdk/typescript`). Express 4 and 5 were run by hand, with `celebrate`, `express-validator`, and applications that are mounted, called or wholly behind the middleware.

**Cost.** It rests on `_parsedUrl`, which is private to the package `parseurl`. The tests of join-85 need it too, so they would show a change.

Somebody else ran Express 4 and 5 in seven layouts, each with twenty kinds of middleware, such as loggers, sessions and rewrites. Nothing crashed or was refused. One half commit showed, which is [join-95](join-95-a-rewrite-hid-a-handler.md).
