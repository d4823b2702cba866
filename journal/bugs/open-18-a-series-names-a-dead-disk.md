# open-18. In an even group, a series can name a dead disk for a healthy member

**Partly open.** The simulator found [the part that is fixed](../even-groups.md#what-is-left).

**How it showed.** The member abstains in that series, so the group survives one loss fewer there than it promises. No answer is wrong.

**Cause.** For a member that is out of reach, an opener named the disk that most of the others had last heard of. They may not have met the new one.

**Fix.** It names the latest of those disks (`onLatestDisk`, in `acceptor/mint.go`). Its series show their order, and a disk that no series names is taken to be new.

**Test.** `TestAnEvenGroupCountsANewDiskInASeriesThatOpenedAfterIt` (`internal/protocol`).

**What is open.** If the opener has heard from nobody who has met the new disk, the series still names the old one. To the opener that is the same as a member that is away with its old disk, and a seat that counted both would have two voters.
It also names the wrong one if a peer has last met a short-lived disk that no series names. `TestAnEvenGroupCountsANewDiskThatNobodyHadMet` is expected to fail.

The same can happen with the right disk. For a member that it suspects, the opener may name an early incarnation that a peer recalls, although it has met a later one itself. If that disk was once rolled back, it has given up the early one and abstains.
In seed 40000800193, at `2fd9d8f6`, the peer's own disk was silently old and then went back again. So half of a group of four counted as lost, and it gave up four epochs of a series that had just opened. No seat had been given.
