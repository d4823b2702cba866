# open-4. An abort of a part that `28b0bb78` made can delete another row after its table is replaced

**Open.** A rewrite of the table [is now refused](limit-8-a-migration-strands-an-abort.md), whichever release made the part. It still takes a table that is dropped or renamed, and made again, while such a part is held.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare, and its own aborts make none.

**What could fix it.** Nothing short of an event trigger can refuse a rename, and the new table has no guard to stop that release's own abort.
`Migrate` could save an origin for all such parts, which would cover the aborts of newer replicas only. It would also keep every such part of a newer partition held. It has not been built.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case for the rewrite, and one for the replacement that is expected to fail. They write such a part into the log, and do not run that release.
