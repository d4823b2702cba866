# core-84. A newcomer put the replicas of a crowded credential out of work

**How it showed.** In a test of [core-65](core-65-one-service-occupied-an-acceptor.md)'s fix. One credential had 1,000 busy sessions, and a service of 12 replicas. In three runs of five a thirteenth took their place, and some were out of work for over four seconds. No copy was served.

**Cause.** A verdict went through that credential's queue three times, at about a second each. A newcomer waits for two seconds.

**Fix.** A session that has posted a verdict, or been given one, has a lead of a second in the queue.

**Test.** `TestANewcomerHasItsVerdictInTimeAmongAThousandReplicas` (`internal/protocol/hostile`), and a planted bug. In the same five runs no replica now loses its work, and 800 that start together are let in after 3.7 s, where it took 7.6.

**Cost.** Beyond its share, a credential's other posts can wait a second longer. A judge's board still waits its turn, so with that many sessions a slow store has less time for its verdict.

**Tried.** A lead for every newcomer. It held up their judges, and the 800 were not all let in after 20 s.
