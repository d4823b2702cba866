# join-28. A cut reply in HTTP/1.0 counted as whole, in TypeScript and Java

**How it showed.** A proxy answered in HTTP/1.0 with no length and no `Connection` header, and died in the body. The try committed.

**Cause.** The two libraries knew a reply that only its connection ends by `Connection: close`, which HTTP/1.0 implies. Spring and `fetch` do not tell the version, and HTTP/2 needs neither a length nor chunks.

**Fix.** A reply now counts only on evidence that it is whole. Every service states its body's length in `Keelwright-Length`, which a proxy has no reason to drop. A caller that sees no framing which would show a cut compares the body with that. One that knows it has unframed HTTP/1 refuses it, as before.

**Tests.** `aTryWhoseReplyWasCutInHttp10DoesNotCommitWithHttpClient` and its twin for RestTemplate, and "over TLS, a try is aborted if…" (TypeScript). The last two have a whole reply as their control.

**Cost.** One more header. RestTemplate asks for no compression unless told to, since some clients drop the length as they decompress. For these two callers, an HTTP/2 reply with no `Content-Length` aborts if a proxy has changed its body, or if it is a servlet container's own error page.
