# core-9003. A machine took a seat with the key that it had started with

**Fixed.** It came with [spares](../spares.md), and was in no release.

**How it showed.** A spare whose key had been rotated showed the old one for the first half second in its seat. The members turned it away, and for a minute `status` said that a revoked credential had been used, as it would after a theft.

**Cause.** Each seat began with the profile as the process had first read it.

**Fix.** The profile is read again before the acceptor starts.

**Test.** `TestAWaitingSparesKeyIsRotatedLikeAnyOther` (`cmd/keelwright`).
