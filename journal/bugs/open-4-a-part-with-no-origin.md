# open-4. An abort of a part that `28b0bb78` made can delete another row after its table is replaced

**Fixed:** only an operator undoes such a part. A rewrite of the table [is now refused](limit-8-a-migration-strands-an-abort.md), whichever release made the part. The rest took a table that is dropped or renamed, and made again, before this release has first opened the store.

**Found by** the review of the project's own records.

**Cause.** That release saved no origin with a part, so [the check of sql-470](sql-470-an-abort-after-a-change-in-place.md) has nothing to compare, and its own aborts make none.

**The first fix.** A newer replica undid nothing in a table that was made or renamed after the part's oldest entry in the log. The part stays held and the service logs the remedy, as for any other part.

A part that stays held is written again, and its first entry is then pruned, so it can look newer than a table that has replaced its own. So the table must also be older than the domain that this release makes when it first guards a table of that name, and which no `DROP TABLE` removes.
To save a verdict as the part is written again was rejected: the replicas' copies of a part never change, and a replica of an earlier release would save none.

**What that left.** Take a table that is replaced under such a part, which is then written again, all before this release first opens the store. In another run the table is replaced first, and the part is then made in the new one, by a take that leaves the same count.
The log and the tables are the same, and only the second abort may give anything back. Nor can this release stop an abort by one of that release's own replicas.

**Fix.** No use without an origin is undone while its row exists. The part stays held, and the service logs the remedy. The guess from a table's age has gone.
That release's replicas are told no outcome, since [they are refused](../versions-of-messages.md), and the guard no longer lets their statements pass.

**What failed.** The remedy first named one part, for the guard to let the operator pass. Several such parts often hold one counter, and each kept the row from the others' remedies. It now passes all that have no origin, and no other.

**Tests.** `TestOnlyAnOperatorUndoesAPartWithNoOrigin` and its two neighbours (`store/postgres/reserve`). `TestProgramsFromBeforeTheReleaseAreRefusedAndTheirDataOpens` (`verify/e2e/upgrade`) follows the remedy for a part that the release itself made.

**Cost.** An abort that is held across an upgrade from `28b0bb78` needs an operator, even if nothing has changed. The guards of held rows have new names, so an upgraded table keeps the earlier one too until that is dropped.
