# sql-122. A part that had not passed its check could stay held for ever

**How it showed.** `Recover` had no answer for as long as the part's replica was frozen just after a failed check. Nor had it one if the replica had died and `VACUUM FULL keelwright_fence` was waiting for the part.

**Cause.** The frozen replica's session was idle outside a transaction, so nothing ended it, and it kept the lock that says a check is under way. And only a whole inspection rejected an abandoned part, which waited for the maintenance.

**Fix.** A check that fails leaves the session in a transaction, which the idle limit ends (`store/postgres/unchecked.go`). The inspection that reads no locked table rejects too (`inspect.go`).

**Tests.** `TestAPartThatFailedItsCheckIsFreedThoughItsReplicaFreezes` and `TestAnAbandonedPartIsFreedWhileMaintenanceWaitsForIt` (`store/postgres`).
