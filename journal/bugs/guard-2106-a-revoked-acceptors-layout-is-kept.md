# guard-2106. Commands and the console keep a revoked acceptor's layout

**Fixed.** Found by the outside search of the fix for guard-1010. It is at 9d016a19 too.

**How it showed.** A revoked machine's profile was edited to say that another acceptor had been replaced. `add`, run from a copy of the folder from before the revocation, heard that machine first and passed its layout on. The honest acceptor stopped for good, and nothing committed. With only an old admin's profile, `status` and the console called the honest acceptors down.

**Cause.** The admin's client merges each answer's layout for good (`internal/admin/ask.go`). When it learns of a revocation, it drops only that acceptor's view.

**Fix.** The client keeps each layout with the certificate that gave it, and merges again from the rest when one is revoked (`internal/admin/tellers.go`). While it hears no majority of any group, it also asks and waits for the acceptors in its profile and all that have ever answered, whatever a layout says of them.
A first version did that only until it had once heard a majority. The test showed that a console which had been running before the revocation then stayed blind.

A process with an old profile still believes a revoked acceptor while no honest one answers, which is [limit-3](limit-3-a-restart-forgot-revocations.md). Services and clients merge layouts without their source, which is [guard-3102](guard-3102-a-service-keeps-a-revoked-layout.md).

**Test.** `TestACommandForgetsARevokedAcceptorsLayoutOnceItKnowsOfTheRevocation` (`cmd/keelwright`), in which the false layout hides both honest acceptors.

**Cost.** While no group has a majority, a round can wait for a machine that has been retired.
