# core-250. A routine rotation of a key let in a store that had been turned away

**How it showed.** After `rotate` and `revoke --replaced`, with no thief, a wrong store was served and every commit went to it. That was a store that had been replaced, another cluster's store, a known copy, or one side of a dispute.
The right store stopped with `ErrWrongStore`, even if it had run throughout. Found by a tester of the core and by a tester of the operator's tools, independently, on real processes.

**Cause.** [core-18](core-18-a-taken-name-outlasts-the-revocation.md) ends a binding and the marks with the key that made them. The acceptors could not tell a key that was replaced from one that was stolen.

**Fix.** The trust list now says which (`internal/pki/theft.go`). Only a second entry, a hash of the key, makes anything lapse. `--replaced` adds none, and since [core-251](core-251-a-theft-withdraws-the-holders-word-too.md) only `--free-name` does.
The list's format is the same, and lists merge as before. A replaced key can still be revoked as stolen later. Everything else that a revocation withdraws is as it was.

**Tests.** `TestARotationLetsInNoStoreThatWasTurnedAway` (`internal/protocol`), `TestOnlyAKeyThatIsRevokedAsStolenGivesUpItsName` (`cmd/keelwright`), a weakened rule in `verify/model/marks`, and two planted bugs.
In the simulator's seeds with rivals, the right store now has a new key in each life.

**Cost.**
- One more of the list's 4,096 entries for each service's key that is revoked with `--free-name`.
- `revoke --replaced` no longer frees a name that a thief took. Nor does a key that an earlier build revoked. Revoke the key again with `--free-name`, or set `KEELWRIGHT_STORE_GENERATION`.
- An acceptor of an earlier build still has the bug, so upgrade them all before a rotation.

**Not chosen.** To move a binding to its store's new key would not help a store that is down, nor a dispute. And keys have no order by which acceptors could agree on the newer.
