# limit-3. A restarted service or client believes revoked acceptors

**Open.** Found by the outside search of the documents' warnings. It is fixed for every process that can write beside its profile.

**How it showed.** Old images of two replaced machines were started in a rack that was cut off. A service and a client restarted there, and a payment was told *committed* by the revoked keys.

**Cause.** Only acceptors saved the trust list.

**What is fixed.** Every process, the commands included, appends the revocations that its profile lacks to `PROFILE.revoked`, and reads that at its start. A retired CA is such a revocation, and now bars all that it signed. We did not save the signed list itself: whoever could make a file in that folder could then add a CA, and processes that share a profile would overwrite each other's.

**What is left.** A process whose profile is given as text, or is in a folder that it cannot write, only logs a warning. A Kubernetes Secret is such a folder. A service could keep the revocations in its store, which has not been tried. Waiting for a majority's lists would not help, since the two revoked machines are a majority.

**Tests.** `TestARevocationOutlastsARestart` (`internal/config`), and `TestARestartedClientDoesNotBelieveARevokedAcceptor` (`cmd/keelwright`), whose case with text is marked.

**Cost.** A new file beside each profile, and one sync for each revocation, away from the commit path. A file that is there and cannot be read stops the process from starting.
