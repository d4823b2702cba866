# ops-22004. `keelwright lost` listed commits that the store had

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** After an outage and a longer retention, four commits from before the backup were listed, and their repairs doubled them.

**Cause.** A missing receipt counted as a loss if the clock said that the store still owed one.

**Fix.** A restored store holds its floors, and only its fence shows a loss. The service refuses to list anything else.

**Test.** `TestARestoredStoreKeepsItsFloorsUntilItsListIsClosed` and `TestAFloorThatHasRisenLeavesAGapAndListsNothing` (`verify/e2e/restore`).

**Cost.** The fence grows until the list is closed. See [the rules for keys](../keys-after-a-restore.md).
