# join-28. A cut reply in HTTP/1.0 counted as whole, in TypeScript and Java

**Partly open.** `KeelwrightInterceptor` (RestTemplate), and `joinedFetch` over TLS, still count such a reply.

**How it showed.** A proxy answered in HTTP/1.0 with no length and no `Connection` header, and died in the body. The try committed.

**Cause.** The two libraries knew a reply that only its connection ends by `Connection: close`, which HTTP/1.0 implies.

**Fix.** `KeelwrightHttpClient` and `joinedFetch` want a length or chunks wherever they know that the reply is HTTP/1. Spring and `fetch` do not tell the version. To refuse there too would refuse whole replies: those of HTTP/2, and those whose length a client drops as it decompresses.

**Tests.** `aTryWhoseReplyWasCutInHttp10DoesNotCommitWithHttpClient`, and "a try does not commit if a reply with server: HTTP/1.0 is cut…" (TypeScript). The first's twin for RestTemplate is marked as a known bug.
