# sql-48. A part got its vote, and could never abort

**How it showed.** A trigger added a row that referred to the claimed one, or forbade deletes after the fact, or refused to let a counter rise. Or the role could not delete. A trigger that swallowed the rise lost the stock in silence.

**Cause.** [sql-32](sql-32-a-swallowed-delete.md) tried the delete only for some triggers, known at `Open`, and ignored a foreign key's error. Giving back was never tried or checked.

**Fix.** Each batch asks the catalog whether a trigger, a rule, a policy or a privilege could interfere (`MayResist`). If so, it runs the whole abort and rolls it back. An abort fails if it leaves a counter's row unchanged.

**Test.** `TestAPartThatCouldNotAbortGetsNoVote` (`store/postgres/reserve`).

**Cost.** A query of the catalog for each `Counter` and `Unique` in a batch. On tables with triggers each part is undone once in trial, and a `Cancel` runs then too. A trigger that takes over a second gets no vote.
