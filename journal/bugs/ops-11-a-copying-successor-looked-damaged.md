# ops-11. `replace` was refused in a group that was copying a retiring group's lists

**How it showed.** It said that another member had lost writes, though none had, for as long as the copying lasted.

**Cause.** `Status` judged an inherited series by the other group's incarnations, which no member of the successor holds.

**Fix.** Until the other group has retired, its lists count only if the member is known to have lost a disk of its own.

**Test.** `TestASuccessorThatIsCopyingIsNotTakenToHaveLostWrites` (`internal/protocol`).

**Cost.** None.
