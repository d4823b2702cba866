# ops-7. A key that was revoked by its term was still believed

**How it showed.** A stolen service key claimed to have settled everything, and was revoked as an old copy of the authority does it, by its holder's term alone. The claim stood, so an acceptor dropped a list that the service still needed.

**Cause.** [ops-5](ops-5-revoking-from-an-old-copy.md) ended such a key's sessions. But an acceptor notes who said what by the key alone, and looked only for that on the list. The same held for a service's reports in a recovery, and for its name.

**Fix.** It notes the key and its term together.

**Tests.** `TestTheClaimOfAKeyWhoseTermHasEndedIsWithdrawn` (`internal/server`).

**Cost.** 32 more bytes for each service's claim, in the same field. Earlier records are read as before.
