# join-79. In Node, a handler whose promise is hidden can commit its first half

**Fixed** by [one explicit boundary](../node-boundary.md): a part ends when its wrapped handler returns. The test is "a framework that hides its handler's promise commits all of the handler or none" (`sdk/typescript`). The rest of this file describes the earlier design.

**How it showed.** A handler wrote a row, responded, waited and wrote another. The second write got an `EndedError`, and the first committed.

**Cause.** The library waits for the promise that `next` returns, and for those of Express's handlers. Code that drops a handler's promise, or catches its error in silence, makes it look finished.
Fastify and Koa's middleware are [refused](join-77-koa-and-a-bundled-fastify.md) for that. Other frameworks, such as Connect, are not known, nor is a Koa application that is wholly behind the middleware, nor a bundled Fastify 4 whose server is made before the library is loaded.

**Why there is no general fix.** Until its late write, such a handler looks the same as one of `node:http` that uses callbacks, has finished, and has left a timer, as the loser of a `Promise.race` does. That one must commit.
To wait a second after each response would let no transaction make three calls, and would still miss a later write.

Somebody else has checked that argument, and it holds. Node's promise hooks could see the hidden promise, but would see the loser's too, and not a write that is left to a callback.
To refuse every `next` that returns no promise would pass the marked test. It would also refuse all handlers that use callbacks, and miss a framework that returns a promise of its own.

A third reader ran the cases under Express, Connect and Koa. Those in which Express itself hid the promise had a fix, which is [join-85](join-85-express-hid-more-handlers.md). A Koa application behind the middleware is waited for, and hides only an error that follows a raw response.
For the rest they agree. To wait only for what is begun after the response would spare the loser of a race, but not cure the bug: a handler can await something older, and one that catches its own error leaves nothing to wait for.
