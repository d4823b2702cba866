# lang-22. A Java call that its caller had given up still counted, so a retry charged twice

**How it showed.** Found by looking for [join-2](join-2-undelivered-grpc-reply.md) in the libraries. `sendAsync(…).orTimeout(…)` expired, the caller sent the request again, and both calls committed.

**Cause.** The call went on in the background, and reported its receipts.

**Fix.** Cancelling the future, or completing it from outside, fails the scope, as in Python and TypeScript.

**Tests.** `aTryThatGaveUpOnAnAsynchronousCallDoesNotCommit` (Java).

**Cost.** A timeout in `get`, or on a dependent stage, gives the call up too (`aTryThatStoppedWaitingForACallDoesNotCommit`), so a caller cannot poll with `get`. A future that only watches the call, as that of `allOf` does, cannot reach it. The call then still delivers its reply, and counts.
