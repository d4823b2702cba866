# limit-5. Joined PostgreSQL work committed rows under the wrong tenant

**Fixed.** It was also recorded as [open-11](open-11-a-setting-that-no-text-shows.md).

**Found by** the review of the documents' warnings.

**How it showed.** Just after a migration gave a routine a `SET LOCAL`, that setting reached the work's later transactions. And a pooled connection's setting, which a rule in a table had made, did not reach joined statements. A default read both by a built name.

**Cause.** The store trusted its reading of the code for a second, unless it had seen a setting. It can neither check nor put back a setting that it cannot name.

**Fix.** Any work of several database transactions has the code read again before its vote, and is a conflict if changed code makes a setting. After code that cannot be read, a statement that reads a setting by a built name is refused, in a pool of any size.
To compare the code's version within the vote would save a round trip, but would fail all such work after any change of any schema.

**Test.** `TestNoRowIsCommittedUnderTheWrongTenant` (`store/postgres`).

**Cost.** One more round trip before such a vote, with nine scans of the catalog, which parts that overlap share. Two limits in `TestAPartOfTwoStatementsCostsNoMoreThanItDid` rose by that much. A database that has both a trigger with `EXECUTE` and a helper that builds settings' names must spell those names out. A setting for the session that such code makes was obeyed before, and is now refused too, since nothing tells it from a local one. So `TestAJoinedCallRunsBuiltSQL` accepts that refusal, and requires separately that three audited inserts commit and are logged.
