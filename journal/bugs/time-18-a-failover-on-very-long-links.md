# time-18. On very long links, an abort with a failover takes over five seconds

**Open,** with a bound that is stated in [the guarantees](../../docs/concepts/guarantees.md#when-it-waits). It takes a hung handler and the death of its coordinator. The limit has moved from a round trip of 400 ms to about 700 ms.

**How it shows.** In the simulator, with 5% loss, and seeds that were not used in making the second fix:

| round trip, ms | the coordinator | seeds | missed before it | missed now | slowest now, s |
| --: | --- | --: | --: | --: | --: |
| 600 | dies | 20 | 6 | 0 | 4.2 |
| 600 | restarts | 10 | 8 | 0 | 5.0 |
| 700 | dies | 20 | 20 | 1 | 6.6 |
| 700 | restarts | 10 | 9 | 5 | 6.6 |
| 800 | dies | 10 | 10 | 3 | 5.9 |

**Cause.** The link takes over five round trips to suspect a dead acceptor. Until then it was asked first, its ballot was left alone, probes waited for it, and ballots were begun that needed it. Then the two survivors' ballots crossed.
The link also took all of a round trip beyond 500 ms for a queue. That turned the direct path off, and had most work refused as busy.

**Fix.** A recovery does not count on a member that has missed six rounds of gossip (`talking`, in `acceptor/lag.go`). A later member in a series' order gives an earlier one time to be heard (`headStart`).
A client or a service that asks an acceptor whose acknowledgements are overdue asks the next one too (`AskInTurn`). No quorum changes.

In the second fix, a route may be up to a second long (`Behind`, in `transport/endpoint.go`). And a participant stops a late handler just ahead of the coordinator's deadline (`participant/deadline.go`). Its veto goes straight to every acceptor, so the abort needs no coordinator.

**Test.** `TestP4HoldsOnVeryLongLinksWhenACoordinatorDies` (`verify/sim`) passes up to 700 ms, and is marked at 900 ms.
`TestP4HoldsOnLinksThatLoseMuch` has a marked case whose round trips vary from 2 to 582 ms, with 5% loss. Two of its eight seeds had a call of 5.01 and 5.03 s, inside the bound.

**Cost.** A rival that is silent for 300 ms longer than its usual lag may be outbid. On links of over 190 ms, a handler has one round trip less than it had while an acceptor was away, and as much as it had otherwise.
A queue of under a second that never drains for ten seconds is taken for distance.

**Tried, and dropped.** No probe at all after a silent opener. It gained nothing.

**Why the rest stays.** A transaction that misses the direct path waits a second before anybody asks. Then come a probe and three round trips, and with the client's own that is six. At 700 ms those are the five seconds, and each lost packet adds one.
No fix covers every link, since the votes and two phases must all fit in five seconds.

**Somebody else has tried to break the second fix.** On links of up to 300 ms, no more handlers of two seconds were aborted than before it. The change to the transport was only read.
