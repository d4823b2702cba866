# join-76. A redirect or a 404 that overtook an error in Express committed a route's first half

**How it showed.** A route wrote a row and threw. Before a handler of errors had answered, a timer that the route had started sent a redirect, and the row committed.

**Cause.** [join-66](join-66-an-error-that-express-never-answered.md) took any status of 300 or more for the answer to the error.

**Fix.** A response answers an error only if it is begun by a handler of errors, by Express's own, or by code that one of them started. An `AsyncLocalStorage` says which (`express.ts`).

**Test.** "a redirect or a 404 that overtakes an error is not taken for its answer" (`sdk/typescript`). Express 4 was run by hand.

**Cost.** A handler of errors that answers from a callback which has lost its context aborts the try, until the callback is given it with `AsyncResource.bind`.

Somebody else has tried to break it under Express 4 and 5, with `express-session`, `compression`, `connect-timeout` and `express-async-handler`, and with errors from `param`, the body parser, `sendFile` and `format`. It held, and each 4xx that answered an error committed.
They found [join-85](join-85-express-hid-more-handlers.md) beside it.
