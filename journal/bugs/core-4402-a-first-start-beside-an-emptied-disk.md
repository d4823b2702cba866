# core-4402. A service's first start waits while every majority includes an emptied disk

**Fixed.** Found by the simulator, in seed 13000000034, which fails in the same way at `11818bf8`.

**How it showed.** Four acceptors of six were up, and two of those had lost their disks. A service that had never been admitted got its name from only the other two, and still waited after ten seconds.

**Cause.** It is the cost of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md)'s first fix. A new disk offered no name that it did not know until it had met every member.

In a sweep of fresh seeds, 19 of the 4,000 from 3064000000 broke P4 in this way or as core-4404, and `9d016a19` passes them. They show that a name which an operator's word gives back waits too (3064000952), that other services keep their locks meanwhile (3064000447), and that a replaced machine counts as the emptied disk (3064000216).

**Fix.** A new disk offers names, so the store is admitted and can veto, and no lock waits. It aborts new work until [a wide quorum has saved its name](../a-name-takes-a-wide-quorum.md), since it cannot be told from a second store.

**Tests.** `TestAMajorityLetsANewStoreVetoAndTheRestLetItBegin` (`internal/protocol`), and `TestANewStoreWaitsOnlyForAWideQuorumAndOnlyOnce` (`verify/sim`), which has the story of seed 3077000041.
