# guard-1008. If the old CA expired in mid-rotation, `revoke` and `rotate-ca` failed for good

**Fixed.** Found by the outside search of the guards.

**How it showed.** Every acceptor answered the authority with `bad certificate`. A leaked key went on committing, while the ledger listed it as revoked.

**Cause.** The authority issued its own admin's credential from the outgoing CA, even after that had expired.

**Fix.** It uses the new CA once the old one's date has passed. Whatever the old one issued has expired with it, so an acceptor that works has a profile with the new one.

**Test.** `TestAKeyIsRevokedAndARotationEndsThoughTheOldCAHasExpired` (`cmd/keelwright`), which also begins the rotation too late.

**Cost.** None.
