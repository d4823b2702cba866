# core-251. After a key is revoked as stolen, a store that had been turned away can be served

**Partly open.** It remains for a store that has served this cluster, or a copy of one, which is started while the right store is down. `TestATheftLetsInNoStoreThatWasTurnedAway` (`internal/protocol`) shows it.

**How it showed.** The cases of [core-250](core-250-a-rotation-let-a-wrong-store-in.md) are the same if the key is revoked by name, or with its holder. Found by the developer who fixed that, from the testers' reports.

**Cause.** The name then goes to the first store that has had it before. A connected store was looked at only once a second, so a newcomer could get in first. And the floor that shows that a store has had the name was the same in every cluster.

**Fix.** A name that has lapsed goes to no other store while its own is connected with a good key. The floor now depends on the cluster, which matters for the stores that [core-261](core-261-another-cluster-aborted-a-stores-parts.md) does not stop, such as those of `keelwright dev`.

**Tests.** `TestAConnectedStoreKeepsItsNameWhenItsOldKeyIsRevokedAsStolen` (`internal/protocol`), `TestAStoreOfAnotherClusterDoesNotGetANameAfterATheft` (`cmd/keelwright`), and a planted bug.

**Cost.** A store that has not yet served with this build lacks the new floor, so after a theft it needs `KEELWRIGHT_STORE_GENERATION`. Services of earlier builds still take another cluster's floor for their own.

**Why the rest is open.** An operator who replaces a store sends the same messages, under the same key, as a thief who takes its name. So it is with a verdict on a copy, and with a dispute.
No rule can then undo the thief's word and keep the holder's. To keep both would have every robbed store wait for an operator with its locks held, which is [core-18](core-18-a-taken-name-outlasts-the-revocation.md) again.
So before you revoke a service's key as stolen, see that its other stores cannot get the new one. The verdicts on copies are not made again until each is next started beside its original.
