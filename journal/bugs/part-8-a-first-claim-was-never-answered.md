# part-8. A service that first started while a group retired was never served

**How it showed.** In the simulator, once its stores had to [claim their names](part-1-two-stores-under-one-name.md): seed 3000000358 broke P4.

**Cause.** Only the oldest active group offers a name, and an acceptor looked at a claim only when it came. The retiring group no longer made offers, and its successor had not yet heard that it was its turn. A claim is not repeated within a session, so the service waited, with nothing in its log, until it was restarted.

**Fix.** An acceptor looks at the unconfirmed claims again whenever its layout changes.

**Test.** A case of `TestOneNameHasOneStore`, and the planted bug `claims-not-reconsidered`.

**Cost.** None.
