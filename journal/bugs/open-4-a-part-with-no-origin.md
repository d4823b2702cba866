# open-4. An abort of a part that `28b0bb78` made can delete another row after its table is replaced

**Open.** A rewrite of the table [is now refused](limit-8-a-migration-strands-an-abort.md), whichever release made the part. It still takes a table that is dropped or renamed, and made again, while such a part is held.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare, and its own aborts make none.

**Fixed in part.** A newer replica now undoes nothing in a table that was made or renamed after the part's oldest entry in the log. The part stays held and the service logs the remedy, as for any other part.

**Why the rest cannot be.** A part that stays held is written again, and its first entry is then pruned. Take one run in which the table is replaced and the part is then reserved, and another in which it is reserved, the table is replaced by one with the same rows, and the part is written again.
The database ends up the same, but only the first abort should change a row. Nor has the new table a guard to stop that release's own replicas.

**Tests.** `TestAnEarlierReleasesPartUndoesNothingInANewerTable` and `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`). The second has a case for the rewrite, and one for the part that is written again, which is expected to fail. They write such a part into the log, and do not run that release.

**Cost.** Such a part also stays held if its table is given another owner or schema.
