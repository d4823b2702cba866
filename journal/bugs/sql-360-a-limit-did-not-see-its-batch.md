# sql-360. In the reservation store, the parts of one batch could together pass a limit that each checked

**How it showed.** Found from a lead of the tester of the Go client. A `Custom` allowed two berths, and a `Claim` that was declared after it added one. Three parts in one batch all got theirs.
The same went for a later `Take` or `Custom`, and for a check in a trigger.

**Cause.** A batch reserves each declaration for all its parts before the next. So every check ran before any berth was added.

**Fix.** If a part changes anything after a `Reserve` or a trigger has run for it, the parts go one by one (`separate`, in `store/postgres/reserve/effects.sql`). Otherwise that code is the last thing that each part reserves, and the batch stays whole unless it reads what came before: see below.

**Test.** `TestALimitHoldsAmongThePartsOfABatch` (`store/postgres/reserve`).

**Cost.** Such a batch runs its statements once for each part, though it still has one round trip and one flush. That includes one whose first counter has a harmless trigger, if a part then takes or claims by another declaration. It was not measured. The guide's booking is not affected.

**Attacked** by a tester, who had a `Custom` number each seat by what its part's own `Take` had left. It saw the whole batch's takes, and over 500 of 720 parts got a duplicate.
Now the server counts the reads of those tables round such code, and if there are any the parts go one by one (`check reads`): `TestCodeSeesNoTakeOfALaterPartInItsBatch`. That reads the catalog twice more in such a batch.

They also passed a limit that a policy or a `CHECK` counted through a `STABLE` function. We take that for no bug. As the tester noted, concurrent writers pass such a check in plain PostgreSQL too. With a harmless trigger, 9,000 parts on hot rows took 18.3 s, where they had taken 5.7.
