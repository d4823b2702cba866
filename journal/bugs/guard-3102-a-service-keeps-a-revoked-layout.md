# guard-3102. A service or client keeps a revoked acceptor's layout

**Fixed.** Found by the attack on the fixes of the commands. `TestAClientForgetsARevokedAcceptorsLayout` (`cmd/keelwright`) shows it.

**How it showed.** Each started with a profile from before the revocation, and heard the revoked machine first. It gave the honest acceptors dead addresses, which they dialled until they were restarted.

**Cause.** `Router.Hear` merges layouts for good, without their source. So does `pause`.

**Fix.** A node keeps each layout with the key that told it, and drops it once that key is revoked (`internal/node/sources.go`). That alone is not enough, since the false addresses keep it from hearing of the revocation.
So it also goes on dialling each acceptor in its profile until two others have said that it has gone, and takes a signed trust list even from a machine that it believes replaced.
The state machine keeps its layout until an honest acceptor has told one, so it never sees an empty list of groups again.

The authority's signature on each replacement would also narrow guard-5. It needs a new format for layouts, and was not built.

**Cost.** Nothing for a booking. A rotation of keys changes no layout, and so ends no session.
