# guard-2103. A service that was revoked by its file cannot be removed once the CA has been rotated

**Partly open.** Found by the attack on the fixes of credentials and commands. `TestAServiceThatWasRevokedByItsFileCanBeRemovedAfterARotation` (`cmd/keelwright`) shows it.

**How it showed.** `revoke service/NAME --force` exits 0, and `status` goes on listing the service as down.

**Cause.** Since ops-2010's fix an acceptor forgets a service only when the term of its last key has ended, and only terms of a trusted CA can be ended. We kept that fix, since without it a live service is called invalid.

**Fix.** An acceptor also forgets a service whose last term was that of the holder `service/NAME` under a CA that has gone, once that holder has been revoked under a trusted one. A term is a hash of the CA and the holder, so no format changes.

**What is left.** A service still stays listed if it was served by a credential of another name, or if its name had been revoked eight times under the old CA.
`TestARevokedServiceCanBeRemovedThoughItsCredentialHadAnotherName` is expected to fail.
