# time-16. A slow service never committed on long links

**How it showed.** At a round trip of 300 ms, every transaction of a service that takes two seconds was aborted. time-5's fix caused it: before that the deadline was always three seconds.

**Cause.** The deadline came forward to 1.2 s, to leave eleven round trips for an abort with a failover. Four of those were waste.

**Fix.** The failover takes seven, so the deadline is 2.4 s there. In `acceptor/takeover.go`:

- A probe does not wait long for a silent member once a majority has answered, and the ballot after it asks the participants at once.
- A rival's time runs from when its `Phase1a` came, and no probe begins that would end after it.
- A dead coordinator's long link is not taken for a congested one, which put off asking the next (`routing/congestion.go`).

**Test.** `TestASlowServiceCommitsOnLongLinksAndOnSlowDisks` (`verify/sim`). `TestP4HoldsOnLongLinksWhenACoordinatorDies` still passes.

**Cost.** P4 comes first, so a service has 4.5 s less eight round trips. One that takes two seconds is still aborted from a round trip of about 310 ms.
