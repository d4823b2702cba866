# guard-1009. A revoked acceptor with an external certificate came back under a generation of its own

**Fixed.** Found by the outside search of the guards.

**How it showed.** The machine got a certificate for `acceptor/acceptor-2/1`, rejoined, and committed with one other member.

**Cause.** The trust list barred only the generations that the authority had issued.

**Fix.** Revoking an acceptor also lists `OtherMachines`, which bars every generation that is not listed as `Ordered`. `replace` lists its new machine so, and offers the acceptors the list itself, since they would no longer take it from that machine.
Both are entries like any key's, so the list's format is unchanged, and a release that does not know them ignores them.

**Test.** `TestARevokedAcceptorCannotInventAGeneration` (`internal/config`).

**Cost.** Two more entries for each replacement. A revocation by an earlier release must be repeated to gain this.
