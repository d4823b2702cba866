# core-4402. A service's first start waits while every majority includes an emptied disk

**Open.** Found by the simulator, in seed 13000000034, which fails in the same way at `11818bf8`. `TestAMajorityGivesANewServiceItsName` (`internal/protocol`) shows it.

**How it showed.** Four acceptors of six were up, and two of those had lost their disks. A service that had never been admitted got its name from only the other two, and still waited after ten seconds.

**Cause.** It is the cost of [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md)'s fix. A new disk offers no name that it does not know until it has met every member.

**Why it stays.** In a group of three, the emptied disk and the absent member may have given the name to another store, and the two who run cannot tell. To offer it would let a key commit twice.
[The argument](../a-first-start-needs-only-a-majority.md) has the two histories, which `TestASecondStoreLooksLikeAFirstStart` plays. It also shows why an even group can do no better.

In a sweep of fresh seeds, 19 of the 4,000 from 3064000000 broke P4 in this way or as core-4404, and `9d016a19` passes them. They show that a name which an operator's word gives back waits too (3064000952), that other services keep their locks meanwhile (3064000447), and that a replaced machine counts as the emptied disk (3064000216).
