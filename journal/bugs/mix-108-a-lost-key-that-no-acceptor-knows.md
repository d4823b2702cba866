# mix-108. A retry and a repair both apply, if no acceptor knew the lost key

**Fixed.**

**How it showed.** A keyed booking had one service, whose store was restored. Its coordinator had restarted within 20 seconds of the commit, so its entry on the list had no client and no key. A retry committed, and the repair was applied too.
The same can happen if all of a booking's services are restored together, or if the coordinator is away when `keelwright lost` first runs, since a later run leaves saved entries as they are. If another service has the key's copy nothing is doubled, but a retry goes on getting `ErrLost` after the repair.

**Cause.** Only the coordinator sees a key, and it keeps that in memory until the epoch closes. So nothing ties the entry to the retry.

**Fix.** The repair of an entry with no client is declined, unless it states the lost key or that there was none. The statement is the end of the repair's own key, so no message, stored format or library changed. A stated key is claimed in the repair's work, as a listed one is.
No list has such a key, so a retry may look for its copies just before the repair, and prepare just after. A service therefore declines a part whose key has a copy that such a repair made.

**Test.** `TestALostKeyThatNoAcceptorKnows`.

**Cost.** One more read for a part whose key already has a copy, and nothing for other bookings. The statement is taken on trust. A stated key belongs to the repair's client, is kept for a retention from the repair, and has only the fingerprint that the repair gives it.
