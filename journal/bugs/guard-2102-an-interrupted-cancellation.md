# guard-2102. An interrupted `add --cancel` could not be finished

**Fixed.** Found by the attack on the fixes of credentials and commands.

**How it showed.** The second run found no such group and published nothing, so the machine could still join.

**Cause.** [ops-1003's fix](ops-1003-a-cancelled-machine-joined.md) made cancelling two steps.

**Fix.** Each run revokes whatever has been withdrawn, and publishes that.

**Test.** `TestACancellationIsFinishedByRunningItAgain` (`cmd/keelwright`).

**Cost.** None.
