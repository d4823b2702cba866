# outside-1010. Only the first address of an acceptor's name is dialled

**Open.** Found by the search of what other systems really do.

**How it showed.** Each acceptor's name had two addresses, and the first led nowhere. No acceptor reached another, and `Dial` failed, though `status` reached them all.

**Cause.** `dialHost` (`internal/node/run.go`) takes one address from each lookup.

**A fix, not yet tried.** Dial every address at once, and keep the first session. Taking them in turn is not enough. Each needs some seconds for the fallback to TCP, and a restarted acceptor would then be missed for longer than locks may be held.

**Test.** `TestEachAddressOfANameIsTried` (`internal/node`), whose second case is marked.
