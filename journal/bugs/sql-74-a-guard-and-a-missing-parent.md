# sql-74. A guard refused rows that their table would take, and missed a deleted parent

**How it showed.** A part got a vote of no if another row's trigger added its parent, if its foreign key had been dropped, or if its table had a trigger and the role could not read the parent. With such a trigger, a parent that was deleted just after the trial went unnoticed, and the commit failed.

**Cause.** The guards of [sql-52](sql-52-the-application-blocks-an-outcome.md) guessed from the declarations whether a commit might add its own parent. If so they looked for the parent, and passed over one that was missing.

**Fix.** They no longer guess. If a parent is missing, the rows are tried again, so the table's own foreign key decides. A guard's table also has an index of its parents, so that deleting one does not scan it.

**Test.** `TestAGuardRefusesNoRowThatItsTableWouldTake` and `TestAParentThatIsDeletedJustAfterTheTrialGetsNoVote` (`store/postgres/reserve`).

**Cost.** An entry in an index for each row. Where a commit adds its own parent, a second trial, and a subtransaction for each row. Neither was timed. A parent that is deleted after the first trial and put back before the second has no guard.
