# core-251. After a revocation that frees a name, a store that had been turned away can be served

**Fixed.** No revocation changes a name, and `--free-name` is gone; see [the rule for stores](../store-identity.md). The tests are `TestARevocationLetsInNoStoreThatWasTurnedAway` and `TestARevocationFreesNoName`. What follows describes the state before that.

**How it showed.** The cases of [core-250](core-250-a-rotation-let-a-wrong-store-in.md) are the same if the key is revoked by name, or with its holder. Found by the developer who fixed that, from the testers' reports.
A tester of the fixes then showed it on real processes, with the guide's own steps for a leak: `revoke service/a`, then `rotate`. A replaced store that a supervisor kept restarting got the new key first, and all 48 later commits.

**Cause.** The name then goes to the first store that has had it before. A connected store was looked at only once a second, so a newcomer could get in first. And the floor that shows that a store has had the name was the same in every cluster.

**Fix.** No revocation frees a name, ends a dispute or drops a verdict, unless the operator gives `--free-name`. Only that writes the trust list's second entry, which the end of a holder's term now needs too. It can be given later, and then covers the terms that have ended.
With the flag, a name that has lapsed goes to no other store while its own is connected with a good key. The floor now depends on the cluster, which matters for the stores that [core-261](core-261-another-cluster-aborted-a-stores-parts.md) does not stop, such as those of `keelwright dev`.

**Tests.** `TestARevocationFreesNoNameUnlessTheOperatorSaysSo` (`cmd/keelwright`), `TestAConnectedStoreKeepsItsNameWhenItsOldKeyIsRevokedAsStolen` (`internal/protocol`), `TestAStoreOfAnotherClusterDoesNotGetANameAfterATheft` (`cmd/keelwright`), and a planted bug.

**Cost.** A store whose name a thief took stays stopped, with its locks held, until the operator gives the flag or sets `KEELWRIGHT_STORE_GENERATION`. The flag takes one more entry of the list for each of a holder's terms. An acceptor of an earlier build frees the name without it.
A store that has not yet served with this build lacks the new floor, so even with the flag it needs `KEELWRIGHT_STORE_GENERATION`. Services of earlier builds still take another cluster's floor for their own.

**Why the rest is open.** An operator who replaces a store sends the same messages, under the same key, as a thief who takes its name. So it is with a verdict on a copy, and with a dispute.
No rule can then undo the thief's word and keep the holder's. The flag undoes both, so the service's other stores must not be able to start until the right one is serving.
To remove the flag would close this, and leave only `KEELWRIGHT_STORE_GENERATION`. It is kept as the fix of [core-18](core-18-a-taken-name-outlasts-the-revocation.md). The verdicts on copies are not made again until each is next started beside its original.

**Attacked** by a tester. Without the flag, five runs let in no wrong store, and a robbed one got its name back with it. After `rotate-ca --finish` the flag freed nothing in one run, so use `KEELWRIGHT_STORE_GENERATION` then.
