# record-30002. Two disks of four that lose their last writes keep locks, with every process up

**Open.** Found by the recorded runs at aeb32630. [core-7002](core-7002-two-lost-writes-leave-no-room-for-another-disk.md) had remarked on the lookups, and the table of waits had the case only for a bare majority.

**How it showed.** Two acceptors of four restarted together without their last second or two of writes. A transaction that was under way kept its locks for good, though all four served and both its services ran. `pending` waited for "a quorum of disks that can be trusted", and named nobody as holding locks. Under load, one such cut left 30 parts held at one service. It showed in three runs of three, and not with whole disks or six acceptors. No answer was wrong.

**Cause.** In an even group a disk that is noticed to be old abstains (`Answers.acceptors`, in package `quorum`). Two intact members are no majority of four, with or without the services. The table of sizes says that such a group survives this.

**A fix** may be to take all four members and all of the transaction's services for a quorum, since two intact members meet every majority. It was not tried, and must first be held against [core-4111](core-4111-a-noticed-disk-voted-beside-a-silent-one.md).

**Test.** `TestAGroupOfFourReleasesLocksAfterTwoDisksLoseTheirLastWrites` (`internal/protocol`), which is expected to fail.
