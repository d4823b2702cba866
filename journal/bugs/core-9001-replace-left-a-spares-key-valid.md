# core-9001. `replace` did not revoke a machine that the group had given the seat to

**Fixed.** It came with [spares](../spares.md), and was in no release.

**How it showed.** After `replace` of a seat that a spare had, `credentials` still listed the spare's key as good. With an empty directory the replaced machine offered itself again, and was welcome to the next seat. So was an acceptor that had moved to that seat.

**Cause.** The command revoked the keys under the seat's name, which were another machine's.

**Fix.** It also looks in the ledger for the machine that the layout names, and revokes that.

**Test.** `TestReplacingASeatRevokesTheMachineThatHadIt` (`cmd/keelwright`).
