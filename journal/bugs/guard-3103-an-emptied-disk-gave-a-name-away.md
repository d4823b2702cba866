# guard-3103. An emptied disk helped an empty store to a service's name, and a key committed twice

**Open.** An emptied disk no longer does this, but one that has silently gone back in time does. `TestAMemberThatForgetsANameGivesItToNoOtherStore` (`internal/protocol`) shows that. The search of the guards found it. It was a recorded limit of [part-1](part-1-two-stores-under-one-name.md).

**How it showed.** A service first started while one acceptor of three was down. A second then lost its disk, and the third went down as the first returned. The service was served from an empty store.

**Cause.** An acceptor offered a name that it did not know, although it knew that it had lost its disk.

**Fix.** A new disk offers no such name until it has met every member. The story then still failed in one schedule, where a member's catalog overtook its bindings. So a member holds its catalog back until the new disk has saved those.

**Why the rest has no fix in an odd group.** To those who run, a disk that has silently gone back to before a service's first start looks exactly like a first start beside a bare majority, which must be served.
[The argument](../a-first-start-needs-only-a-majority.md) has the two histories, and the two attempts, each of which broke P4. The second had a first start need every member, or an operator's word.

**Tests.** Two stories of `TestOneNameHasOneStore`, and the planted bug `emptied-disk-offers`. `TestASecondStoreLooksLikeAFirstStart` plays the two histories.

**Cost.** A service's first start waits while the only majority includes such a disk. Rejoining takes one more round trip and sync.
