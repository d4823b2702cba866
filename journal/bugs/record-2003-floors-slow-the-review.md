# record-2003. Floors that have not risen slow the release of a dead replica's locks

**Open.**

**How it showed.** The second check of clients' records restarted six acceptors six times each. A MariaDB service then kept locks for up to 15 s.

**Cause.** Every series' floor is given to the store every two seconds, within the review that finds such parts, and costs several round trips there. To leave out those that have not risen is not enough by itself: a store looks most carefully below the floors that it was last given, and the word that an epoch is settled rests on that.

**Test.** `TestAStoreIsGivenOnlyTheFloorsThatHaveRisen`, which is expected to fail. It shows the cause, and does not time the locks.
