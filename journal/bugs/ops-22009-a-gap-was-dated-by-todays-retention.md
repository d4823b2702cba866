# ops-22009. `keelwright lost` named the wrong time as incomplete

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** With the retention raised to a day, the gap ended yesterday, and the lost commit was a minute old.

**Cause.** A gap ended at the present less the retention, though the epochs had gone under an earlier one.

**Fix.** It ends with the first epoch that follows the dropped ones, or else at the restore.

**Test.** `TestADroppedEpochIsAGapUnlessTheBackupsFloorPassesItOrItLackedTheService` (`internal/ops/lost`).

**Cost.** None.
