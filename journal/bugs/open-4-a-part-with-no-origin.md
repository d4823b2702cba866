# open-4. An abort of a part that `28b0bb78` made can delete another row after a rewrite

**Open.** It takes a table that is replaced or rewritten while such a part is held.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare.

**What could fix it.** The view of [limit-8](limit-8-a-migration-strands-an-abort.md), which would refuse the rewrite. It has not been tried.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case that is expected to fail. It writes such a part into the log, and does not run that release.
