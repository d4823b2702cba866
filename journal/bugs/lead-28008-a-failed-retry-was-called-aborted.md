# lead-28008. After a restore, a retry that failed early was called aborted

**Fixed.** The search of suspected wrong answers at `aeb32630` found it.

**How it showed.** The restored service declined a retry's first step. The caller was told that nothing was applied, though another service had the order.

**Cause.** The client looked for copies only at the services that its own tries had reached.

**Fix.** A store whose keys are held never answers that one is free, so the try gets *unknown*.

**Test.** `TestNoKeyIsFreeUntilTheListHasEveryLostOne` (`verify/e2e/restore`).

**Cost.** New keys wait for the list. See [the rules for keys](../keys-after-a-restore.md).
