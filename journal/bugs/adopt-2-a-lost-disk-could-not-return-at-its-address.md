# adopt-2. An acceptor that lost its profile with its disk could not return at its address

**Partly open,** as its end says, and no marked test shows that part yet. Found by following the guides.

**How it showed.** The guide has each acceptor's folder moved to its machine, so a lost disk takes the only copy of the profile. `rejoin` needed that file, `issue` made none, and `replace` refused the old address and advised `rejoin`.
An acceptor that had kept its profile was refused by `rejoin` after any other's replacement.

**Cause.** Both commands assumed that the cluster's folder keeps a current profile for every acceptor.

**Fix.** `replace` takes the old address. In a group of four or six, so does [a spare](../spares.md). `rejoin` takes the current machines from the other members, and saves them in the data directory.

**Tests** (`cmd/keelwright`). `TestAnAcceptorThatLostItsDiskAndItsProfileReturnsAtItsAddress` and `TestAnEmptyDiskStartsFromTheCurrentMembership`.

**What is left.** In an odd group, a second loss of the profile at one address still needs another port. `replace` cannot tell it from a replacement that has yet to start.
