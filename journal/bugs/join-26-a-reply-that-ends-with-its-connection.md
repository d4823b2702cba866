# join-26. A reply that only its connection ended counted as whole

**How it showed.** A proxy sent a reply with neither a length nor chunks, and died in the body. The caller had half of it, and the try committed.

**Cause.** In such a reply a cut looks like the end, so the fix of [join-1](join-1-cut-http-reply.md) saw no error.

**Fix.** The callers in Go, Python and Java take no receipts from it, and say what to change. TypeScript's has done so since [lang-21](lang-21-cut-reply-looked-whole.md). See also [join-28](join-28-cut-reply-in-http-1-0.md).

**Tests.** `TestARunWhoseHTTPReplyEndedOnlyWithItsConnectionDoesNotCommit` (`verify/e2e/middleware`), and "a reply that only its connection ends…" in the libraries' conformance suite.

**Cost.** Behind a proxy that drops the length and uses no chunks, every try aborts.
