# guard-3103. An emptied disk helped an empty store to a service's name, and a key committed twice

**Fixed.** The search of the guards found it. It was a recorded limit of [part-1](part-1-two-stores-under-one-name.md).

**How it showed.** A service first started while one acceptor of three was down. A second then lost its disk, and the third went down as the first returned. The service was served from an empty store.

**Cause.** Two majorities shared only a disk that had forgotten the name.

**The first fix** had a new disk offer no unknown name until it had met every member. That missed a disk that has silently gone back, and caused [core-3105](core-3105-a-new-group-gave-no-name.md), [core-4402](core-4402-a-first-start-beside-an-emptied-disk.md) and [core-4404](core-4404-a-lock-stayed-beside-a-damaged-log.md).
One piece of it stays: a member holds its catalog back until the new disk has saved its bindings.

**Fix.** A store begins work only once [a wide quorum has saved its name](../a-name-takes-a-wide-quorum.md).

**Tests.** `TestAMemberThatForgetsANameGivesItToNoOtherStore` and `TestAMemberThatForgetsARestoreLetsOnlyOneOfTheStoresWork` (`internal/protocol`), and the planted bugs `majority-lets-work-begin` and `new-disk-vouches-for-a-name`.

**Cost.** A new or restored service aborts its work while a member of an odd group is away.
