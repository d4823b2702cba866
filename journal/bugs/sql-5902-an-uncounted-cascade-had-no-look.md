# sql-5902. An abort cascaded to an orphan in a table with a trigger for each statement

**Fixed.** A reading of the changes to [open-5](open-5-the-replica-role-passes-guards.md) found it. One of them caused it, and it was never released.

**Cause.** A part that had run none of the application's code had its cascade counted in place of the look for orphans. Such a table cannot be counted, nor can any with `track_counts = off`, so neither was done.

**Fix.** The look is made wherever there is no count.

**Test.** That case of `TestAnAbortSparesAChildThatIsOlderThanItsClaim` (`store/postgres/reserve`).
