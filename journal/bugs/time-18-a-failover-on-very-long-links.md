# time-18. On very long links, an abort with a failover takes over five seconds

**Open.** It takes a hung handler, the death of its coordinator, and a round trip of over 400 ms.

**How it shows.** In the simulator, with 5% loss, the slowest of twelve seeds:

| round trip, ms | slowest call, s |
| --: | --: |
| 300 | 4.6 |
| 400 | 4.99 |
| 500 | 6.0 |
| 600 | 6.8 |

**Cause.** The vote deadline is at its floor of a second. After it come about nine round trips: the dead coordinator's ballot is left alone, and then there are a probe, two phases and the messages to and from the client.

**Test.** `TestP4HoldsOnVeryLongLinksWhenACoordinatorDies` (`verify/sim`), marked as expected to fail.

**Left to try.** Do not wait for a silent rival whose proposal a majority has accepted. That wait and the probe after it take 2.1 s at 600 ms, but a starved rival needs them (time-4). Some length of link will always miss.
