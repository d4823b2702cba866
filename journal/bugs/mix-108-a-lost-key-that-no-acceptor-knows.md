# mix-108. A retry and a repair both apply, if no acceptor knew the lost key

**Open.**

**How it showed.** A keyed booking had one service, whose store was restored. Its coordinator had restarted within 20 seconds of the commit, so its entry on the list had no client and no key. A retry committed, and the repair was applied too.
The same can happen if all of a booking's services are restored together, or if the coordinator is away when `keelwright lost` first runs, since a later run leaves saved entries as they are. If another service has the key's copy nothing is doubled, but a retry goes on getting `ErrLost` after the repair.

**Cause.** Only the coordinator sees a key, and it keeps that in memory until the epoch closes. So nothing ties the entry to the retry.

**A fix** would be to let a repair name the lost key and its fingerprint, which the application knows. It was not tried. The guide says to look for a second booking before such a repair.

**Test.** `TestALostKeyThatNoAcceptorKnows`.
