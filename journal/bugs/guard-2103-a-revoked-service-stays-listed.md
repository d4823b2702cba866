# guard-2103. A service that was revoked by its file cannot be removed once the CA has been rotated

**Open.** Found by the attack on the fixes of credentials and commands. `TestAServiceThatWasRevokedByItsFileCanBeRemovedAfterARotation` (`cmd/keelwright`) shows it.

**How it showed.** `revoke service/NAME --force` exits 0, and `status` goes on listing the service as down.

**Cause.** Since ops-2010's fix an acceptor forgets a service only when the term of its last key has ended, and only terms of a trusted CA can be ended. We kept that fix, since without it a live service is called invalid.

**Not yet tried.** Save the holder with the service, and forget it when that holder's term has ended under any CA.
