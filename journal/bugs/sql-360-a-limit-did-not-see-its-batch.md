# sql-360. In the reservation store, the parts of one batch could together pass a limit that each checked

**How it showed.** Found from a lead of the tester of the Go client. A `Custom` allowed two berths, and a `Claim` that was declared after it added one. Three parts in one batch all got theirs.
The same went for a later `Take` or `Custom`, and for a check in a trigger.

**Cause.** A batch reserves each declaration for all its parts before the next. So every check ran before any berth was added.

**Fix.** If a part changes anything after a `Reserve` or a trigger has run for it, the parts go one by one (`separate`, in `store/postgres/reserve/effects.sql`). Otherwise that code is the last thing that each part reserves, and the batch stays whole.

**Test.** `TestALimitHoldsAmongThePartsOfABatch` (`store/postgres/reserve`).

**Cost.** Such a batch runs its statements once for each part, though it still has one round trip and one flush. That includes one whose first counter has a harmless trigger, if a part then takes or claims by another declaration. It was not measured. The guide's booking is not affected.
