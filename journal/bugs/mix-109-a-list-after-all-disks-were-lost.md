# mix-109. After a group lost all its disks, a list was called complete

**A limit.** It takes more lost disks than [the guarantees](../../docs/concepts/guarantees.md#disks) cover.

**How it showed.** All three acceptors were started again on empty disks. A service was then restored to a backup from before that. `keelwright lost` listed the 10 later commits and called the list complete, and the store lacked 31 earlier ones too.
With one disk left, or with all three replaced in turn, it reported the gap.

**Cause.** No acceptor knows that the earlier series existed, and a group that lost everything looks like one that began on empty volumes.

**What was done.** The guide to restoring says so. The store could tell the two apart if it kept a mark of the group's founding, which was not tried.

**Test.** None.
