# time-18. On very long links, an abort with a failover takes over five seconds

**Open.** It takes a hung handler, the death of its coordinator, and a round trip of over 400 ms.

**How it shows.** In the simulator, with 5% loss, the slowest of eight seeds:

| round trip, ms | slowest call, s |
| --: | --: |
| 300 | 4.6 |
| 400 | 4.95 |
| 500 | 6.0 |
| 600 | 9.3 |

**Cause.** The vote deadline is at its floor of a second. After it come about nine round trips: the dead coordinator's ballot is left alone, and then there are a probe, two phases and the messages to and from the client. At 600 ms it took 6.6 s before core-5's fix; we have not traced the difference.

**Test.** `TestP4HoldsOnVeryLongLinksWhenACoordinatorDies` (`verify/sim`), marked as expected to fail.

**Left to try.** Repeat a rival's accepted proposal without waiting, since that cannot disturb it, and without a probe. Some length of link will always miss.
