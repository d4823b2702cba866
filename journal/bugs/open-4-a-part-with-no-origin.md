# open-4. An abort of a part that `28b0bb78` made can delete another row after its table is replaced

**Open.** A rewrite of the table [is now refused](limit-8-a-migration-strands-an-abort.md), whichever release made the part. It still takes a table that is dropped or renamed, and made again, while such a part is held.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare, and its own aborts make none.

**Fixed in part.** A newer replica now undoes nothing in a table that was made or renamed after the part's oldest entry in the log. The part stays held and the service logs the remedy, as for any other part.

**What is left.** A part that stays held is written again, and its first entry is then pruned, so it can look newer than a table that has replaced its own. Nor has the new table a guard to stop that release's own replicas.

**Not tried.** A newer replica could save its verdict as it writes such a part again, and hold any that was written again without one.

**Tests.** `TestAnEarlierReleasesPartUndoesNothingInANewerTable` and `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`). The second has a case for the rewrite, and one for the part that is written again, which is expected to fail. They write such a part into the log, and do not run that release.

**Cost.** Such a part also stays held if its table is given another owner or schema.
