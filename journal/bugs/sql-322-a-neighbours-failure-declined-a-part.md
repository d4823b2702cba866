# sql-322. In the reservation store, a good part was declined because another in its batch failed

**How it showed.** A tester of the Go client found it, on real processes and with no fault. A part claimed a new voyage and took its first place. While others booked a voyage that was sold out,
219 of 300 such parts were declined, with "does not exist". Nothing was applied wrongly, but a decline is final.

**Cause.** A failed batch is undone, and the rows then show which parts could not succeed even alone. That overlooked what a part's own earlier effects do.

**Fix.** A part with an earlier `Custom`, an earlier claim in the same table, or an earlier take or claim with triggers, is not judged so. It is tried alone, and explained just before the effect that fails (`foresee`, in `store/postgres/reserve/effects.sql`).

**Test.** `TestAPartIsNotDeclinedForARowThatItMakesOrFrees` (`store/postgres/reserve`).

**Cost.** When such a part fails, its batch is run one part at a time. Declaring a `Custom` after the counters avoids that. The routines' text has changed, so a role that cannot create them needs `Migrate` again.

**Attacked** by a tester. Of 4,800 parts, none was declined for its own claim or `Custom`, but they found sql-324.
