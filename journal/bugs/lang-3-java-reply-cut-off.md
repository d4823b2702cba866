# lang-3. A Java call whose reply was cut off counted as received, so a retry charged twice

**How it showed.** A connection broke in a reply's body, the caller tried again, and the transaction committed with two charges.

**Cause.** Both HTTP clients reported the receipts as soon as they had the header. Python and TypeScript read the body first.

**Fix.** Both read the whole body, and then report. The interceptor also compares it with `Content-Length`, which `HttpURLConnection` does not.

**Tests.** `aTryWhoseReplyWasLostDoesNotCommitWithRestTemplate` and `…WithAStreamOfHttpClient` (Java).

**Cost.** The caller holds the reply in memory, as the service already did.
