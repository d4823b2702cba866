# check-5001. The lab's stores all had one identity, and `old-disk` collapsed

**Fixed** in the lab. A run of its fault scenarios found it, and the fix of [core-1001](core-1001-a-neighbours-floor-hid-a-loss.md) had exposed it.

**How it showed.** Three seconds after an acceptor's disk was emptied, commits fell from 30,000 a second to nearly none, and stayed there. 11,378 transactions broke P4. `9d016a19` failed no booking, and `11818bf8` collapsed too.

**Cause.** The lab gave its sixteen stores the same identity, so the acceptors took all 400 services for neighbours in one store. The new disk held floors back until each had looked for the others' commits, which its own store of course lacked. Real stores draw their identities at random.

**Fix.** An identity now follows from the node's name, so it still outlasts a wipe. The 25 services of each store are still neighbours. The same wipe then failed no booking.

**Test.** `scenarios/old-disk.toml`, which CI does not run at its full size.
