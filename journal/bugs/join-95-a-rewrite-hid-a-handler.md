# join-95. A rewrite of the URL hid a handler of another copy of Express

**How it showed.** Middleware deleted `request._parsedUrl`, as code that rewrites a URL may. A handler that was mounted with `use` in another copy of Express then went on after its response, and its first half committed.

**Cause.** [join-90](join-90-a-validator-could-crash-a-service.md) watches for routers through that property, and the deletion removed its accessor.

**Fix.** The accessor is put back when the middleware passes the request on (`express.ts`).

**Test.** "a handler may go on after its response in another copy, after a rewrite has deleted the parsed URL" (`sdk/typescript`). Express 4 and 5 were run by hand.

**Cost.** None. A function that deletes the property and itself calls a copy that has not been seen is left to [join-79](join-79-a-handler-whose-promise-is-hidden.md).

**Attacked** by somebody else, with Express 5 and middleware that deletes, clears or redefines the property, at once or later, in a route or outside. No handler was missed, but for [join-100](join-100-a-pinned-url-throws.md), where `next` throws.
