# join-67. Under Fastify, a handler that went on after its reply committed its first half

**How it showed.** A handler wrote a row, called `reply.send`, waited 20 ms and wrote another. Only the first committed.

**Cause.** Fastify takes Express's middleware through a plugin, and gives it no sign of when a handler has finished. So the call ended with the response.

**Fix.** The library is for Express and `node:http`. A joined call now fails, with an error that says so, if Fastify calls the middleware or begins the response.

**Test.** "Fastify, which hides a handler that goes on after its response, cannot join" (`sdk/typescript`). Fastify 4 was run by hand, with each of its two plugins and with a server of its own.

**Cost.** Fastify's routes cannot join, though those that reply last were safe. Each joined request takes two stack traces.

Somebody else has tried to break it, and found [join-77](join-77-koa-and-a-bundled-fastify.md) and [join-78](join-78-express-was-taken-for-fastify.md). No document had named Fastify or Koa as working.
