# lang-3006. A part committed without a write, because its code had caught a guard's refusal

**Fixed.** The guards of [claimed rows](../claimed-rows.md) made it common. At `9d016a19` only the refusal of a deletion or of a new key could be caught.

**Found by** the third outside search of the libraries and stores.

**How it showed.** A `Confirm` added a receipt for a booking that was only claimed, under `EXCEPTION WHEN OTHERS`. The payment committed with no receipt, where it should have been a conflict.

**Cause.** A guard raises its error inside the application's statement.

**Fix.** In a batch a guard raises `assert_failure`, which `OTHERS` leaves out. That also protects the batches of earlier releases.
A handler can still name it, so the guard also prepares a statement, which no rollback removes. A step that finds one is a conflict, whatever its code went on to do. A setting would be rolled back, and the server's counts of scans can be turned off.

**Test.** `TestNoWriteIsLostToCodeThatCatchesAGuardsRefusal` (`store/postgres/reserve`).

**Cost.** Each step lists its session's prepared statements. During an upgrade, an earlier release reports such a conflict as a failure.
