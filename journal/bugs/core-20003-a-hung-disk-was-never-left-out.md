# core-20003. In an odd group, a member whose disk hung was never left out

**Open for the first eleven seconds of a hang,** and fixed after that. No answer is wrong.

**How it showed.** The search of the core at `aeb32630` hung the syncs of one acceptor of three. Twelve seconds later a transaction began, and one of its services died. The other service kept its lock for as long as was watched, in 3 runs of 3. With that acceptor stopped altogether, the lock was released.

**Cause.** New series [leave out](../leaving-out-an-absent-member.md) only members that are out of reach. One whose disk hangs goes on talking, and casts no vote. So every series included it, and needed all of a transaction's services.

**Fix.** `absentees` also takes a member whose disk has been reported stalled for ten seconds, as long as a majority within reach stays in. It is taken back when a sync ends. To leave out any minority was always safe, so the model is unchanged. It costs a booking nothing.

**What stays.** A disk counts as stalled after a second. A transaction that begins in those eleven seconds, and whose service dies, keeps the others' locks until the service or the disk is back. To stop the acceptor helps only later transactions.
A shorter wait would let slow disks take turns at being left out, with two series for each turn. It would need a rule that takes a member back only after some good seconds, which was not tried.

**Tests.** `TestAServiceThatDiesWhileAMembersDiskHangsKeepsNoOthersLocks` failed before, and `TestAMemberWhoseDiskHungIsTakenBack` is its other half. `TestAMemberIsLeftOutHalfASecondAfterItsDiskIsSeenToHang` is expected to fail.
