# time-24. On long links, a recovery began a ballot that needed the dead acceptor

**How it showed.** At a round trip of 600 ms, the slowest call after a coordinator's death took 9.8 s. Before core-5's fix it took 6.6 s.

**Cause.** Only all the acceptors together can choose a value in an open ballot. A leader began one, or repeated one, unless some member was suspected, and there that takes 3.4 s. It then waited four lags for the dead member before it began a ballot for one value.

**Fix.** After a probe that a member has missed, the leader goes straight to a ballot for one value (`missedAnAcceptor`, in `acceptor/guess.go`). The slowest of twelve seeds takes 6.8 s; the rest is [time-18](time-18-a-failover-on-very-long-links.md).

**Test.** `TestNoBallotWaitsForAnAcceptorThatMissedItsProbe` (`verify/sim`).

**Cost.** If that member was only slow and the leader guesses the wrong value, there is one more phase.

**What failed.** Giving the open ballot up as soon as the member is suspected. Both survivors do so at once and outbid each other, which took 8.0 s, and 6.6 s at 500 ms.
