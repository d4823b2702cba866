# time-28. On long links, a coordinator that restarts at once holds up the aborts that it left

**How it showed.** In the simulator, with hung handlers and 5% loss, the coordinator was away for 700 ms. At a round trip of 300 ms half the seeds missed P4, and the slowest took 7.4 s.

**Cause.** The others were slow to give up on it ([time-18](time-18-a-failover-on-very-long-links.md)). Then it came back and at once began to close its old epochs, which outbid their recoveries just before they ended.

**Fix.** With that of time-18, they end sooner. And an epoch's first closing waits for any member's recoveries in it, and not only for the closer's own (`wakeClosing`).
A restarted member learns of those by closing nothing until it has every catalog, which takes a round trip.

**Test.** `TestP4HoldsOnLongLinksWhenACoordinatorRestarts` (`verify/sim`). The slowest of 30 other seeds takes 4.3 s at 300 ms, and 4.6 s at 400 ms. Longer links are what is left of time-18.

**Cost.** A closing may wait for 16 round trips, up to 2 s, while transactions are being recovered in its epoch. Catching up took 1.3 s at 2 ms as before, 1.8 s for 1.6 s at 80 ms, and 3.5 s as before at 300 ms.

**Tried.** No closing for four seconds after any start. That leaves a group open to its next bad disk for longer, however short its links are.
