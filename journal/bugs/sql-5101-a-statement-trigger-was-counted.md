# sql-5101. An abort was never applied if one child's trigger for each statement wrote another

**Fixed.** The check of the fixes of [open-5](open-5-the-replica-role-passes-guards.md) found it. They caused it, and it was never released.

**Cause.** A cascade fires such a trigger although it finds no row. Only the trigger's own table was left out of the count, so its writes to a summary looked like a cascade to an orphan.

**Fix.** Beside such a trigger nothing is counted, and the part looks for orphans in each child that it can read.

**Test.** That case of `TestAnAbortIsAppliedIfItWouldCascadeToNoOrphan` (`store/postgres/reserve`).
