# guard-7. Returning to an earlier CA revived its revoked keys

**How it showed.** After a rotation away from a CA and back to it, a revoked client committed.

**Cause.** Finishing a rotation drops the old CA's revocations, and nothing remembered that CA.

**Fix.** The retired CA's key goes on the list in their place, and a rotation to it is refused.

**Tests.** `TestARevocationOutlastsAReturnToAnEarlierCA` (`cmd/keelwright`).

**Cost.** A renewed CA needs a new key.
