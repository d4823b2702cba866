# guard-3103. An emptied disk helped an empty store to a service's name, and a key committed twice

**Open.** An emptied disk no longer does this, but one that has silently gone back in time does. `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) shows that. The search of the guards found it. It was a recorded limit of [part-1](part-1-two-stores-under-one-name.md).

**How it showed.** A service first started while one acceptor of three was down. A second then lost its disk, and the third went down as the first returned. The service was served from an empty store.

**Cause.** An acceptor offered a name that it did not know, although it knew that it had lost its disk.

**Fix.** A new disk offers no such name until it has met every member. The story then still failed in one schedule, where a member's catalog overtook its bindings. So a member holds its catalog back until the new disk has saved those.

**Why the rest has no fix in an odd group.** A disk that has silently gone back to before the service's first start still offers the name. Take acceptors A, B and C, with C down.

1. Nothing happens. B restarts, A goes down, and C returns. A new service starts on an empty store. A transaction already waits for its vote, with another service's locks.
2. The service first runs on another store, with A and B, and stops. B restarts on its disk from before that. The rest is the same.

B, C and the empty store have the same bytes and get the same messages. In the first history a majority and every participant can talk, so P4 needs that store's vote or veto. In the second it must give neither. Both stores stop once A returns. Two majorities of an even group share two members, so one old disk cannot do this there.

**The attempt.** An acceptor that had restarted offered no unknown name until it had met every member. The marked test passed. Seeds 3000000004 and 3000000012, of 90, then broke P4, the second with a lock that stayed held. It was not kept.

**Tests.** Two stories of `TestOneNameHasOneStore`, and the planted bug `emptied-disk-offers`.

**Cost.** A service's first start waits while the only majority includes such a disk. Rejoining takes one more round trip and sync.

**Left to try.** A second reader found that the argument holds only if a bare majority must serve a service's first start. That start could need every member, or an operator's word.
