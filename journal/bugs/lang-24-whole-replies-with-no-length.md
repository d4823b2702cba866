# lang-24. Some whole replies had no length, which a TypeScript caller needs

**How it showed.** Found by reading the fix of [lang-21](lang-21-cut-reply-looked-whole.md), after which a TypeScript caller aborts on a reply that closes its connection and has no length.

**Cause.** Python's middleware gave an empty reply no length, and some servers close every connection. `kwhttp` gave none when the handler, and not the request, asked to close.

**Fix.** Both now give one. `kwhttp` cannot see that its server has turned keep-alives off, and there the caller relies on the length of [join-28](join-28-cut-reply-in-http-1-0.md).

**Tests.** `test_a_joined_reply_says_how_long_it_is` (Python) and `TestAJoinedReplyThatClosesItsConnectionSaysHowLongItIs` (`verify/e2e/middleware`).
