# sql-141. In the reservation store, code that was gone by the end of a step swallowed a time-out

**How it showed.** In a search for [sql-119](sql-119-new-code-swallows-a-time-out.md)'s siblings. A procedure skipped its write to a locked row, a migration replaced or dropped it, and the part committed.

**Cause.** The store looked for such code only at the end of a slow step.

**Fix.** It now looks at the code that was there when the step began, through a cursor. Newer code must have been read from the catalog during the step, and the server counts those reads, so any such read counts too (`store/postgres/reserve/batch.sql`).
A watcher like sql-119's would not do, since a batch commits in its one round trip, and may go through a pooler.

**Tests.** `TestNoLockTimeoutIsSwallowedByCodeThatIsReplacedMeanwhile` and `TestNoLockTimeoutIsSwallowedByCodeThatIsMadeAndDroppedInOneStep` (`store/postgres/reserve`).

**Cost.** Each step opens a cursor. In a database with routines of its own, a step runs twice if it is the first on its connection to use some function.

**Attacked** by somebody else, who found [sql-174](sql-174-a-clock-hides-a-time-out.md). The count of reads was only read, and no way round it was shown.
