# ops-32005. `keelwright tx` says of a forced transaction that most disks were lost, and does not show the order

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** Three acceptors restarted with their disks while a service was down, and the operator forced the abort, as the runbook says. `keelwright tx` then printed "unknown for good: a majority of the disks have been lost since it began, or it never did. See `keelwright force --help`." No disk was lost, the transaction had begun, and the text showed neither that it had been forced nor which way. A forced commit gives the same, also after the retention and a retirement.

**Cause.** `Conclude` (`internal/admin/verdict.go`) drops `Presumed` once a view has `Forced`, and falls through to `Undecidable`, whose sentence knows only of lost disks. `Verdict` has no field for the order.

**Fix.** The verdict has the operator's order, as `forced` in JSON, and a sentence of its own. Its `outcome` stays `unknown`, since the acceptors know none.

**Tests.** `TestConclude` (`internal/admin`) and `TestForcingWhatTwoLostDisksLeftLocked` (`cmd/keelwright`).

**Cost.** None.
