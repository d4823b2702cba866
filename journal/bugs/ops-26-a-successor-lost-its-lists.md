# ops-26. A part could not be forced once a successor had lost every copy of its list

**How it showed.** In an attack on [ops-16](ops-16-a-successor-forgets-a-retirement.md)'s fix. A group retired and was switched off while a service held one of its parts. Then all the successor's disks went back to the middle of the handover.
Nobody had the outcome and `force` was refused, so the locks stayed held. To lose every archive would do the same.

**Cause.** An inherited transaction could be forced only if its series was unknown, or the retired group had marked it as lost.

**Fix.** It can also be forced if no member has its epoch's list (`inheritedUnrecoverable`). Every member had saved that before the group retired.

**Test.** `TestAPartCanBeForcedOnceItsGroupsSuccessorHasLostEveryList` (`internal/protocol`).

**Cost.** None.
