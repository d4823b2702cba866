# flake-2. The audit took a late prepare for the next call's

**Fixed.** Found by the audit's own runs.

**How it showed, and the cause.** A prepare of an aborted `Submit` reached a service 3 ms into its repeat, which a pause then held.

**Fix.** For a while the rule passed over a prepare within 300 ms of such an abort. The same seed then failed in another way, and the wait is now counted as a bug, [check-4202](check-4202-a-repeated-submit-waits-out-a-pause.md).

**Test.** `pause-operator`, with the seed that had failed, 795635192.
