# join-66. An error that Express never answered could commit a route's first half

**How it showed.** A route wrote a row and failed, and the row committed. The error had come once the response had begun, by way of `request.next` or a promise that is not Node's own. Or it had come before, and a pipe or a timer then gave a good response:
while a handler of errors was busy, or in Express 4, which never hears of a rejection.

**Cause.** [join-60](join-60-express-was-given-an-error-after-responding.md) watched only a handler's own `next`. [join-62](join-62-an-answered-error-aborted-the-try.md) took any response that followed an error for the answer to it.

**Fix.** Every error that Express passes along is seen. One that is followed by a status below 300 fails the call, unless a handler of errors has called `next()` to go on. So does a rejection that Express 4 is not told of.

**Test.** "an error that reaches Express by another way…", "an error that is overtaken by a good response…" and "a rejection that Express 4 never hears of…" (`sdk/typescript`). Express 4 itself was run by hand, with and without `express-async-errors`.

**Cost.** A handler of errors that answers 200 now aborts the try.

Somebody else has tried to break it, and found [join-76](join-76-a-redirect-overtook-an-error.md).
