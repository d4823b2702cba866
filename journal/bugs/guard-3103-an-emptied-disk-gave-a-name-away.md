# guard-3103. An emptied disk helped an empty store to a service's name, and a key committed twice

**Open.** An emptied disk no longer does this, but one that has silently gone back in time does. `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) shows that. The search of the guards found it. It was a recorded limit of [part-1](part-1-two-stores-under-one-name.md).

**How it showed.** A service first started while one acceptor of three was down. A second then lost its disk, and the third went down as the first returned. The service was served from an empty store.

**Cause.** An acceptor offered a name that it did not know, although it knew that it had lost its disk.

**Fix.** A new disk offers no such name until it has met every member. The story then still failed in one schedule, where a member's catalog overtook its bindings. So a member holds its catalog back until the new disk has saved those.

A disk that has silently gone back to before the service's first start still offers the name. The two in reach then look as they would after a plain restart, and to wait there would keep a majority from starting any new service. Both stores stop once the third returns.

**Tests.** Two stories of `TestOneNameHasOneStore`, and the planted bug `emptied-disk-offers`.

**Cost.** A service's first start waits while the only majority includes such a disk. Rejoining takes one more round trip and sync.
