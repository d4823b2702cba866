# core-9002. A waiting spare's key seemed not to be in use

**Fixed.** It came with [spares](../spares.md), and was in no release.

**How it showed.** `revoke --replaced` revoked the old key of a spare that had yet to be given its new profile. The group was then without a spare.

**Cause.** A spare that waits has no session, and of the HTTPS connections only those of admins were counted.

**Fix.** A connection that brings offers is counted too.

**Test.** `TestAWaitingSparesKeyIsRotatedLikeAnyOther` (`cmd/keelwright`).
