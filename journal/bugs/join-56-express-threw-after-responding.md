# join-56. A route of Express that threw after it had responded could commit its first half

**How it showed.** A route wrote a row, answered 200 and threw. The application's handler of errors did nothing, since the response had begun, and the row committed.

**Cause.** The middleware left every exception of a route to Express, which can no longer answer for one at that point.

**Fix.** An exception or a rejection that comes once the response has begun fails the call.

**Test.** "a route of Express that throws halfway commits nothing, unless it is answered with a status such as 404" (`sdk/typescript`).

**Cost.** It missed [join-60](join-60-express-was-given-an-error-after-responding.md), and caused [join-62](join-62-an-answered-error-aborted-the-try.md).
