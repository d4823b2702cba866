# join-78. A route of Express that used `@fastify/busboy` was refused

**How it showed.** A route of Express parsed a form with `@fastify/busboy`, and responded in its listener. The try aborted with an error about Fastify.

**Cause.** [join-67](join-67-fastify-hid-a-running-handler.md) took any package under `@fastify` for the framework.

**Fix.** Only Fastify itself and its two plugins for middleware count.

**Test.** "a route of Express may respond to a parser that is published under Fastify's name" (`sdk/typescript`). The real parser was run by hand.

**Cost.** None.

Somebody else has tried to break it. Express 5 committed with the real parser, and beside Fastify in one process. Fastify 5 was still refused, with either plugin, with a hook, and wholly behind the middleware.
