# mix-109. After a group lost all its disks, a list was called complete

**Fixed.** It was listed as a limit until a fix was tried.

**How it showed.** All three acceptors were started again on empty disks. A service was then restored to a backup from before that. `keelwright lost` listed the 10 later commits and called the list complete, and the store lacked 31 earlier ones too.
With one disk left, or with all three replaced in turn, it reported the gap.

**Cause.** No acceptor knows that the earlier series existed, and a group that lost everything looks like one that began on empty volumes.

**Fix.** Both of those have drawn a founding, which a formatted group has not, and an acceptor now tells the command so. The time before such a group's oldest epoch is a gap. Like any other, it is left out if the store has a commit which shows that the copy is later.

**What was considered.** The store could keep a mark of each group's founding. That would be exact, but a service does not learn foundings, and no backup that exists has such a mark.

**Tests.** `TestAListIsNotCompleteIfItsGroupHasLostEveryDiskSinceTheCopy` (`verify/e2e/restore`) and `TestAGroupThatBeganEmptyLeavesAGapUnlessTheCopyIsLater`.

**Cost.** A group that began on empty volumes, as under the Helm chart, gives a needless gap if the restored store has no commit that the acceptors keep from two minutes before its first lost one.
