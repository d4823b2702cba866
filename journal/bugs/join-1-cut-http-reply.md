# join-1. An HTTP reply that was cut in its body counted as received

**How it showed.** A connection broke after 1,448 bytes of a reply. The caller sent the request again, `Run` returned nil, and billing had two charges.

**Cause.** `kwhttp` took the receipts from the header, before the body was read.

**Fix.** The transport reads the whole body first. A reply in HTTP/1.0, which has no chunks, now says how long it is, so that a proxy can tell a cut from the end.

**Tests.** `TestARunWhoseHTTPReplyWasLostDoesNotCommit` and `TestAJoinedReplyInHTTP10SaysHowLongItIs` (`verify/e2e/middleware`).

**Cost.** The caller holds the reply in memory, as the service already did.
