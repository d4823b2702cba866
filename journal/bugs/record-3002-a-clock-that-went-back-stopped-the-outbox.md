# record-3002. The outbox stood still after the database's clock went back

**Fixed.**

**Found by** the third check of clients' records under faults.

**How it showed.** The relays were restarted, and the server's clock was set back by an hour in between. No event was published until it had caught up.

**Cause.** A relay could take the lease only once that had expired.

**Fix.** It also takes one that ends further ahead than any relay would set. Two relays at once are safe.

**Test.** `aLeaseEndsThoughTheClockHasGoneBack`, in the outbox's suite (`verify/e2e/outbox`).

**Cost.** None.
