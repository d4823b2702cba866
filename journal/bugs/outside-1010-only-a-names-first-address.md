# outside-1010. Only the first address of an acceptor's name is dialled

**Fixed.** Found by the search of what other systems really do.

**How it showed.** Each acceptor's name had two addresses, and the first led nowhere. No acceptor reached another, and `Dial` failed, though `status` reached them all.

**Cause.** `dialHost` (`internal/node/run.go`) took one address from each lookup.

**Fix.** A dial knocks at every address at once, and shakes hands with the first that answers. One whose handshake fails lets the others go first.
Taking them in turn was rejected, since each needs some seconds for the fallback to TCP. So was a dial for each, since two acceptors could each keep another of the sessions.

**Tests.** `TestEachAddressOfANameIsTried` and `TestAnAddressAtWhichAStrangerAnswersIsPassedOver` (`internal/node`).

**Cost.** A knock for each address.
