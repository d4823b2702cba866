# lang-9003. In Java, a `DELETE` that had run passed for one that was never sent

**Fixed.**

**How it showed.** A server without Keelwright took a `DELETE` from a default `RestTemplate`, and stopped before it answered. `run` made seven more tries, and said that nothing was applied, with no unanswered call.

**Cause.** `HttpURLConnection` sends a request with no body again when its connection breaks, and reports only the second failure, to connect. The library allowed for that only in `GET` and `HEAD`.

**Fix.** HTTP lets a client repeat any idempotent method, so a failure to connect now counts as unsent only for `POST` and `PATCH`.

**What remains.** The library cannot see a client that repeats those two, or follows their redirects. The guide to deploying says so.

**Test.** `aCallThatRanIsNotTakenForUnsentThoughItsClientThenFailedToConnect` (`HttpTest`).
