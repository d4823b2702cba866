# open-4. An abort of a part that `28b0bb78` made can delete another row after its table is replaced

**Open.** A rewrite of the table [is now refused](limit-8-a-migration-strands-an-abort.md), whichever release made the part. What is left takes a table that is dropped or renamed, and made again, before this release has first opened the store.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare, and its own aborts make none.

**Fixed in part.** A newer replica now undoes nothing in a table that was made or renamed after the part's oldest entry in the log. The part stays held and the service logs the remedy, as for any other part.

A part that stays held is written again, and its first entry is then pruned, so it can look newer than a table that has replaced its own. So the table must also be older than the domain that this release makes when it first guards a table of that name, and which no `DROP TABLE` removes.
To save a verdict as the part is written again was rejected: the replicas' copies of a part never change, and a replica of an earlier release would save none.

**What is left.** Take a table that is replaced under such a part, which is then written again, all before this release first opens the store. In another run the table is replaced first, and the part is then made in the new one, by a take that leaves the same count.
The log and the tables are the same, and only the second abort may give anything back. Nor can this release stop an abort by one of that release's own replicas.

**Tests.** `TestAnEarlierReleasesPartUndoesNothingInANewerTable` and `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`). The second has a case for the rewrite, and one for what is left, which is expected to fail. They write such a part into the log, and do not run that release.

**Cost.** Such a part also stays held if its table is given another owner or schema, or if its table or partition was made after the upgrade began.
