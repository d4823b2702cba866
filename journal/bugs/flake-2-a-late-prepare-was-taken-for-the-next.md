# flake-2. The audit took a late prepare for the next call's

**Fixed.** Found by the audit's own runs.

**How it showed, and the cause.** A prepare of an aborted `Submit` reached a service 3 ms into its repeat, which a pause then rightly held.

**Fix.** A prepare that comes within 300 ms of such an abort does not show that the repeat was sent.

**Test.** `pause-operator`, with the seed that had failed, 795635192.
