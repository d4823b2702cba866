# ops-200. Readiness ignored missing lists

**State.** Fixed.

**How it showed.** By reading. The chart let the next acceptor be evicted 30 s after the last was ready, and refilling a disk takes about 270 s at peak. So a drain could leave a group with two bad disks.

**Fix.** `/readyz` fails while any list is missing. [An operator's defaults](../operator-defaults.md#readiness) has the options.

**Test.** `TestAPodIsNotReadyUntilItsDiskIsRefilled` (`cmd/keelwright`), and `TestProbes` (`internal/monitor`).

**Cost.** A drain takes as long as the refills do.
