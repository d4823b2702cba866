# join-62. An error that Express had answered with 404 aborted the try if it was thrown again

**How it showed.** A handler of errors answered 404, and the error was then thrown on to one that logs. The try aborted, though a 404 should abort nothing.

**Cause.** [join-56](join-56-express-threw-after-responding.md) counted every exception that came once the response had begun.

**Fix.** An error that was first seen before the response is left to the status.

**Test.** "an error that Express has answered with 404 aborts nothing, though it is then passed on to be logged" (`sdk/typescript`).

**Cost.** None.

Somebody else has tried to break it, and found [join-66](join-66-an-error-that-express-never-answered.md).
