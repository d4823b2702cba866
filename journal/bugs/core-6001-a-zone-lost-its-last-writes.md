# core-6001. One power cut in a zone turned told commits into aborts

**Fixed,** apart from what [core-8](core-8-more-than-f-old-disks.md) leaves. Found by a study, with the lab's `zone-loses-writes`.

**How it showed.** With six acceptors, one zone missed some commits, a second lost its last second of writes, and the third was slow to answer. Lookups then said *aborted* of what clients had been told was committed. The short form in `verify/lab` did so in three runs of three.

**Cause.** Any four of six were a quorum. Two majorities share two members, which can be one zone, and so can forget together.

**Fix.** A majority with two restarted members needs one more member, or all of the transaction's services (`quorum.go`, and `acceptor/stand_in.go`). [The journal](../vouching.md) has the designs, and why the first was not enough.

**Tests.** The stories of `internal/protocol/lost_zone_test.go`, `verify/model/restarts`, `TestSeedsInWhichAZoneLosesWrites` (`verify/sim`), `TestSixAcceptorsOutlastAZoneThatLosesItsLastWrites` (`verify/lab`), and six planted bugs.

**Cost.** Nothing on the path of a commit. While only a bare majority is in reach and two of it have restarted, earlier transactions wait as they do in an odd group with a member away, and their epochs stay open.

**What is left.** An abort that no service has carried out can still become a commit, if those who remember it are away for over a second: `TestALostZoneKeepsAnAbortThatOnlyItsClientKnows`, which is expected to fail.
