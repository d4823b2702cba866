# time-5. The vote deadline left too little time for the abort

**How it showed.** With a hung handler, locks lasted up to 5.9 s on disks with syncs of 200 ms, and up to 6.9 s when the coordinator died on links with a round trip of 300 ms.

**Cause.** The coordinator always waited for the whole deadline, although an abort with a failover takes about seven round trips more.

**Fix.** It brings the deadline forward by the distance and the lag that it has measured, to no less than a second (`votesAreLate`, in `acceptor/lag.go`).

**Tests.** `TestP4HoldsOnLongLinksWhenACoordinatorDies` and `TestP4HoldsOnSlowDisksWhenAHandlerHangs` (`verify/sim`). With seven other seeds for the first, and twenty for the second, the slowest took 4.9 s.

**Cost.** Slow votes abort sooner: with the default deadline, from a round trip of about 215 ms or a lag of 375 ms. After a stall of a second, that lasts for up to 15 s. time-16 has what that leaves a slow service, and time-18 the links that are too long even so.

**What failed.** A floor of 1.5 s. With the round trip that core-1 adds to a recovery, a call took 5.03 s.
