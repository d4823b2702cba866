# record-2003. Floors that have not risen slow the release of a dead replica's locks

**Fixed.**

**How it showed.** The second check of clients' records restarted six acceptors six times each. A MariaDB service then kept locks for up to 15 s.

**Cause.** Every series' floor is given to the store every two seconds, within the review that finds such parts. Each cost nine round trips in MariaDB and MySQL, and two in PostgreSQL.

**Fix.** A review's round trips no longer grow with its floors. In MariaDB and MySQL each statement takes them all. In PostgreSQL one query finds those that have anything to prune.

**Rejected.** The participant could leave out the floors that have not risen. But a store looks most carefully below the floors that it was last given, and the word that an epoch is settled rests on that.

**Test.** `TestAReviewTakesNoRoundTripForEachFloor`, in both stores. Before the fix, 500 floors took 4,526 round trips in MariaDB and 1,008 in PostgreSQL. The check's script, in a copy that accepts MariaDB's risk of a crash, now finds the locks freed within 1.2 s.

**Cost.** None was found.
