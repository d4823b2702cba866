# guard-3102. A service or client keeps a revoked acceptor's layout

**Open.** Found by the attack on the fixes of the commands. `TestAClientForgetsARevokedAcceptorsLayout` (`cmd/keelwright`) shows it.

**How it showed.** Each started with a profile from before the revocation, and heard the revoked machine first. It gave the honest acceptors dead addresses, which they dialled until they were restarted.

**Cause.** `Router.Hear` merges layouts for good, without their source. So does `pause`.

**Not yet tried.** What the commands do since guard-2106, or the authority's signature on each replacement, which would also narrow guard-5.
