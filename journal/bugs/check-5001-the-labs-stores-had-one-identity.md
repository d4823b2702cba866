# check-5001. An acceptor's restart swamped services whose stores have one identity

**Fixed.** A run of the lab's fault scenarios found it, and the fix of [core-1001](core-1001-a-neighbours-floor-hid-a-loss.md) had caused it.

**How it showed.** Three seconds after an acceptor's disk was emptied in `old-disk`, commits fell from 30,000 a second to nearly none, and stayed there. 11,378 transactions broke P4. `9d016a19` failed no booking, and `11818bf8` collapsed too. The lab's sixteen stores all had one identity, as stores cloned from a template do.

We first took it for a fault of the lab, and gave each store an identity of its own. That only hid it, since the services of a store there share a session, and so are not neighbours. With 50 services in one store, each with its own session, and 2,000 bookings a second, killing one acceptor for 1 s failed 46% of the bookings and broke P4.

**Cause.** When an acceptor comes back, every service's mark is late at once. Each session was given all its neighbours' uncovered commits to look for, though they were about to cover them.

**Fix.** The floor is withheld as before. But a session is given its neighbours' commits only once the same ones have held it back for 10 s. The same kill then failed no booking, and nor did one of 15 s. That longer kill did collapse once, on cores shared with the test suites. It began 3 s after the restart, too soon for such a list, and we did not trace it. On two cores, this version and `9d016a19` both dip at that moment and recover, failing 5% and 9%. We did not exempt a neighbour that has no session, since just after a restart none has one.

**Tests.** `TestALateNeighboursCommitsAreNotLookedFor`, and the planted bug `no-grace-for-a-neighbour`.

**Cost.** After a service has died, its neighbours prune 10 s later. Each of them is then still listed all the others' uncovered commits, which we have not measured in a store of many busy services.
