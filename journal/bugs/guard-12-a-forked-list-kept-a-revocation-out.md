# guard-12. An old copy's list kept a revocation from an acceptor

**How it showed.** An acceptor was down during a revocation. When it returned, an old copy of the authority gave it a list first. It then refused its peers' list, and the revoked client committed through it.

**Cause.** Since [guard-3](guard-3-an-old-authority.md), a process takes no list that lacks one of its revocations. Of two lists that had forked, it obeyed only the first.

**Fix.** A process obeys the revocations of every authentic list that it has seen, whichever it keeps and passes on (`Keyring.heed`).

**Tests.** `TestAnAcceptorWithAnOldCopysListStillLearnsOfARevocation` (`cmd/keelwright`).

**Cost.** An older list is now checked too, once.
