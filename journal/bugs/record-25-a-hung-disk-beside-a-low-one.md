# record-25. While one acceptor's disk hung, another's that was nearly full went on filling

**How it showed.** In an attack on [record-20's fix](record-20-a-stall-beside-a-low-disk.md). One member was down to its reserve, another's disk had hung, and new transactions were still taken.
No epoch closes then, so the low disk would have filled, and the group stopped with locks held. No answer was wrong.

**Cause.** The rule of [record-5](record-5-disks-fill-while-one-is-away.md) counted every member that could talk towards a majority with room.

**Fix.** One whose disk has hung for ten seconds does not count (`acceptor/space.go`). A single slow sync refuses nothing.

**Test.** `TestALowDiskRefusesNewWorkWhileAnotherMembersDiskHangs` (`internal/protocol/acceptor`).

**Cost.** New transactions are refused as *busy* in that state, as they are when the member is away.

Somebody else has tried to break the fix, by reading: restarts, pauses, a member that leaves while it is stalled, and repeated slow syncs. They found no refusal without a low disk and a stall or pause of ten seconds.

A tester filled one real acceptor's disk and held another's syncs. Work went on with either fault alone, was refused after 8 to 13 s of both, and resumed within 3 s of mending either.
