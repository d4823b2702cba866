# limit-8. A migration of a reservation's table kept an aborted part held

**Fixed.** That is for a change of type. Other changes of schema remain under [sql-52](sql-52-the-application-blocks-an-outcome.md).

**Found by** the review of the documents' warnings, and before that by the audit's `reserve-schema`.

**How it showed.** A counter was widened while a part had taken from it. The abort did nothing, and the part stayed held.

**Cause.** No lock protects the table between the vote and the outcome. After a rewrite, the abort cannot tell whether the count still means what it did.

**Fix.** A change to the type of a counter or of a key is refused while a part holds a row (`types.sql`). The table has a check that names those columns. The server parses it again for such a change, and that calls the guard.

- [To infer what a rewrite meant](../widening-a-counter.md) gave a wrong count.
- A view on the columns would refuse the change in a pause too, so every such migration would need a step to lift it, and every `DROP` a `CASCADE`.
- An event trigger needs a superuser.

If the check has been dropped, the abort still notices the rewrite and waits.

**Tests.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` and `TestAKeyAndACounterKeepTheirTypesOnlyWhileARowIsHeld` (`store/postgres/reserve`).

**Cost.** In a busy service such a change needs a pause, and it always needs `READ COMMITTED`. To add the check takes an exclusive lock for a moment, so the first `Migrate` fails during a dump.
