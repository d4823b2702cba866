# user-25003. `keelwright lost` was slower than a busy service commits

**Fixed.** The search as a user of `aeb32630` found it.

**How it showed.** It listed 1 of 18 lost commits, since the rest expired during its search.

**Cause.** It asked for the receipt of every commit of the retention, one at a time and oldest first, and saved nothing until the end.

**Fix.** It begins at the backup's floors, where a store answers for hundreds of commits at once. It saves what it finds as it goes, and shows its progress. It has not been timed at the main job's rate.

**Test.** `TestARestoredStoreKeepsItsFloorsUntilItsListIsClosed` (`verify/e2e/restore`) has the floors. No test in the repository counts the reads.

**Cost.** See [the rules for keys](../keys-after-a-restore.md).
