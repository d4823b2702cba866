# limit-3. A restarted service or client believes revoked acceptors

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** Old images of two replaced machines were started in a rack that was cut off. A service and a client restarted there, and a payment was told *committed* by the revoked keys.

**Cause.** Only acceptors saved the trust list.

**What is fixed.** Every process, the commands included, appends the revocations that its profile lacks to `PROFILE.revoked`, and reads that at its start. A retired CA is such a revocation, and now bars all that it signed. We did not save the signed list itself: whoever could make a file in that folder could then add a CA, and processes that share a profile would overwrite each other's.

A service, client or agent whose profile is text, or in a folder that it cannot write, used to log a warning. It now refuses to start until `KEELWRIGHT_STATE_DIR` names a folder. Clusters for tests need none.
To fall back on the user's home would hide the problem in a container, where that is lost too. A client has no store to keep them in. Waiting for a majority's lists would not help, since the two revoked machines are a majority.
The operator's commands still only warn: `revoke` updates the admin's profile in the cluster's folder, and a refusal there would come in the middle of an outage.

**Tests.** `TestARevocationOutlastsARestart` (`internal/config`), and `TestARestartedClientDoesNotBelieveARevokedAcceptor` (`cmd/keelwright`).

**Cost.** A new file beside each profile, and one sync for each revocation, away from the commit path. A file that is there and cannot be read stops the process from starting.
