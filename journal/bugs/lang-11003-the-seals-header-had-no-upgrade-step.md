# lang-11003. The libraries' new header had no upgrade step

**Fixed.**

**How it showed.** A test of `3970b333`'s TypeScript library calls a service through a proxy that passes only `Keelwright-Ticket`. With today's library that call is refused, and its transaction aborts.

**Cause.** The libraries now send and check `Keelwright-Seal`, as Go's `kwhttp` already did. The changelog's step spoke only of the body.

**Fix.** The step names the header. No code changed, so there is no test.
