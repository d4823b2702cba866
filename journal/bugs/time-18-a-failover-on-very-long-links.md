# time-18. On very long links, an abort with a failover takes over five seconds

**Partly open.** It takes a hung handler and the death of its coordinator. The limit has moved from a round trip of 400 ms to about 500 ms.

**How it shows.** In the simulator, with 5% loss, the slowest call of 20 or 30 seeds:

| round trip, ms | before, s | now, s |
| --: | --: | --: |
| 500 | 6.0 | 4.3 |
| 600 | 6.8 | 5.6 |

At 600 ms nine seeds in 40 miss, where all did. With a coordinator that restarts at once, one in 30 missed at 500 ms, and none at 400 ms.

**Cause.** The link takes over five round trips to suspect a dead acceptor. Until then it was asked first, its ballot was left alone, probes waited for it, and ballots were begun that needed it. Then the two survivors' ballots crossed.

**Fix.** A recovery does not count on a member that has missed six rounds of gossip (`talking`, in `acceptor/lag.go`). A later member in a series' order gives an earlier one time to be heard (`headStart`), and a short wait no longer costs another probe.
A client or a service that asks an acceptor whose acknowledgements are overdue asks the next one too (`AskInTurn`). No quorum changes.

**Test.** `TestP4HoldsOnVeryLongLinksWhenACoordinatorDies` (`verify/sim`) passes at 500 ms, and is marked at 600 and 700 ms.

**Cost.** A rival that is silent for 300 ms longer than its usual lag may be outbid. On links of over 30 ms, a slow transaction may be probed a second sooner.

**Tried, and dropped.** No probe at all after a silent opener. It gained nothing.

**What is left.** After a vote deadline that is at its floor, or a second's wait before anybody asks, come a probe and up to three round trips, and each lost packet adds one. A shorter deadline would abort healthy transactions.
No fix covers every link, since the votes and two phases must all fit in five seconds.
