# check-3. A lookup waited behind thousands that could have no answer

**Fixed.**

**How it showed.** At the end of the audit's `force`, one client looks up about 8,000 ids whose disks were all lost, and then later ones. Up to three of those, which had reached no service, were answered after 5.00 s (seeds 811515052 and 917780806). No lock waited.

**Cause.** An acceptor runs 4,096 recoveries by id alone for each credential. The hopeless ones took every place, so the others were ignored, and asked again each second until a place was free. The same happened, for as long as the client kept asking, behind lookups whose first service was down while an acceptor was away.

**Fix.** Lookups that look stuck from the start may take only half of the places (`looksStuck`, in `acceptor/orphans.go`).

A service that answered pings, and had a stalled disk, did not look stuck. So now one also does if more of a credential's lookups wait for it than there are places left.

**Tests.** `TestLookupsThatCannotBeAnsweredLeaveRoomForOneThatCan` and `TestLookupsThatWaitForAStalledDiskLeaveRoomForOneThatDoesNot` (`verify/sim`).

**Cost.** While an acceptor is away, half as many lookups with one first service are under way at once.
