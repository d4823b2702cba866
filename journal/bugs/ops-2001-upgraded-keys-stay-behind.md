# ops-2001. A move leaves an upgraded store's keys behind

**Fixed.** The search of the operator's tools found it.

**How it showed.** Keys from before `upgrade-store` committed again once their slots had moved.

**Cause.** The upgrade puts a prefix before every claim's value, and the move knew a key's first claim by its being empty.

**Fix.** A claim whose value is just that prefix moves too.

**Test.** `TestAKeyMovesWithItsSlotWhicheverReleaseCommittedIt` (`internal/sdk`).

**Cost.** There is none.
