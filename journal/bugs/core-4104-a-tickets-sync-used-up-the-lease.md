# core-4104. On a slow disk, the embedded store's tickets used up the lease

**The price of limit-15's fix.** The attempt to break the fix of [limit-15](limit-15-a-used-ticket-at-another-replica.md), which caused it, found it.

**How it showed.** With syncs of 400 ms and four joined calls in each transaction, none of 60 committed.

**Cause.** Each call waited for its ticket's sync before its handler ran.

**The fix that was undone.** The sync went on beside the handler, and only the try's vote followed it. But a crash could then forget a ticket whose reply had been shown, so each call waits again. Such a try aborts, and nothing is wrong.

**What could avoid both.** A store could save, a second ahead, the latest time of issue of any ticket that it has taken, and after a crash refuse all that are no later. That takes one flush a second, but also a new method of the store, and in PostgreSQL a sure sign of a crash. It was not built.

**Test.** None shows the abort, and the figure above was not measured again. `TestATicketWaitsForNoSync` keeps the store from adding a second flush to its service's.
