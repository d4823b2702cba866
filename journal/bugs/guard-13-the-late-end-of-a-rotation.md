# guard-13. The late end of a rotation undid a revocation

**How it showed.** One copy of the authority signed the end of a rotation, and told nobody. Another revoked a key of the new CA. The first was used again, and after the acceptor's next restart that key connected.

**Cause.** The list that ends a rotation may drop revocations, and nothing in a list says which CA issued a key. [guard-3](guard-3-an-old-authority.md) has it signed only after a majority has answered, but it can arrive much later.

**Fix.** An acceptor saves every revocation that it has [obeyed](guard-12-a-forked-list-kept-a-revocation-out.md), in the file `revoked` beside its list.

**Tests.** `TestTheLateEndOfARotationUndoesNoRevocation` (`cmd/keelwright`).

**Cost.** One more sync for each new list, and 33 bytes for each revocation, for good. In this case the signed list still lacks the key, so an acceptor with a new disk does not learn of it until it is revoked again.
