# join-77. Koa and a bundled Fastify could commit a handler's first half

**How it showed.** A handler wrote a row, responded, waited 50 ms and wrote another, and only the first committed. Under Koa it had ended Node's response itself. Fastify had been bundled, or installed under another name.

**Cause.** [join-67](join-67-fastify-hid-a-running-handler.md) knew Fastify only by its files, and did not know Koa.

**Fix.** Fastify is also known by what it announces on Node's diagnostics channels. As Koa's middleware, the library fails a call whose response Koa did not begin (`frameworks.ts`). What is left is [join-79](join-79-a-handler-whose-promise-is-hidden.md).

**Test.** "a bundled Fastify cannot join either" and "under Koa, a handler that ends Node's response itself commits nothing" (`sdk/typescript`), with stand-ins. Fastify 4 and 5 and Koa 2 and 3 were run by hand, and all but Koa 2 also bundled.

**Cost.** Each Fastify server in the process gets one more hook. Under Koa, a joined response cannot be a stream, and a bundled Koa cannot join.

Somebody else has tried to break it under Koa 3, in front of the middleware and behind it. A status that was set in front hid Koa, which is in [join-85](join-85-express-hid-more-handlers.md). A Koa that is installed under another name is refused, as a bundled one is.
