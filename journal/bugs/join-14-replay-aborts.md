# join-14. A used ticket could abort its transaction

**How it showed.** An outsider sent a used ticket to a second replica, which was busy. The client's next call there got the replay's 503, and the try aborted.

**Cause.** Calls of one work shared the first one's failure to begin it, and were withdrawn with it.

**Fix.** Each call tries to begin for itself (`Holder.Begin`), and only the one that failed is withdrawn (`Table.Withdraw`). It has run nothing, and its number is not used again, so the receipts still count exactly the calls that ran.

**Tests.** `TestAUsedTicketAtABusyReplicaDoesNotAbortItsTransaction` (`verify/e2e/middleware`).

**Cost.** A replay at a busy replica can still delay a call by half a second.
