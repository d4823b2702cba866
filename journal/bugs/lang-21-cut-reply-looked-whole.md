# lang-21. A reply that was cut looked whole, on a connection that was to close

**How it showed.** Found by looking for [join-1](join-1-cut-http-reply.md) in the libraries. A TypeScript caller got half of a body, and its try committed.

**Cause.** After `Connection: close`, Node's `fetch` takes a cut between chunks for the end. And in HTTP/1.0, which nginx speaks by default, the libraries' replies had neither chunks nor a length.

**Fix.** All three libraries give a joined reply a `Content-Length`, and so does `kwhttp` when the request asks to close. `joinedFetch` fails a reply that closes its connection and has none.

**Tests.** "a try does not commit if a reply… is cut on a connection that was to close" (TypeScript), and "a joined reply says how long it is" (all three).

**Cost.** Few whole replies are refused now: see [join-28](join-28-cut-reply-in-http-1-0.md).
