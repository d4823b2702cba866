# sql-71. A guard went on referring to a former parent

**How it showed.** A migration gave a parent's name, or its key's, to a new table or column. Every `Insert` then got a vote of no, even after a restart.

**Cause.** A guard of [sql-52](sql-52-the-application-blocks-an-outcome.md) was taken to be in place if its name was. Its foreign key had followed the renamed table.

**Fix.** `Open` and `Migrate` check where the foreign key leads, and make it again if that is wrong.

**Test.** `TestAGuardFollowsAParentThatWasReplacedUnderItsName` (`store/postgres/reserve`).

**Cost.** None.
