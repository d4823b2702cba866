# core-18. A name that a thief has taken stays taken after the revocation

**Open.**

**How it showed.** The simulator's seed 15000426 missed P4, at `2eb5e1b`. A stolen credential had claimed its service's name for another store, and was then revoked. The real store was given no work again, even for the other service that it served.

**Cause.** Since [part-1](part-1-two-stores-under-one-name.md), a service's own credential can give its name to another store, and the acceptors do not save which key did so. A credential may do harm only until it is revoked.

**What ends it.** An operator starts the real store with the generation that its error names.

**Test.** `TestATakenNameComesBackWithTheRevocation` (`internal/protocol/hostile`) is expected to fail. The simulator excuses nothing, so a rare seed fails: its thief sends a `Claim` only when a malformed message happens to decode as one.

**Not tried.** To undo a revoked key's claims is not enough, since a thief has the very key with which the real store made its own. A later generation could need an administrator's credential, and a claim to be confirmed could need a majority's offers as proof.
