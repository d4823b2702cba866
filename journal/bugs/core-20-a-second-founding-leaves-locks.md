# core-20. A series from a second founding can keep its locks after one more lost disk

**Partly open.** It is fixed in a group that `init` formatted. It remains in one that began on empty volumes, as the Helm chart's does, or that has once lost every disk. No outcome changes.

**How it showed.** At `2e41a96` the seeds 15203206, 15204288 and 1015200142 kept a lock. In each, two disks of three were wiped again and again.

**Cause.** The two empty members opened a series while the third was away, and stamped it with the founding that they would take if the third was empty too. They were wiped again.
The third had a whole disk, but the series was not of its era, so it counted as lost too ([core-10](core-10-a-group-begun-on-empty-volumes.md)). Nobody was left to make a quorum.

**Fix.** Until they have heard from every member, they stamp it with the founding of a formatted group (`era`, in `acceptor/mint.go`). Only a disk that goes back to the formatting is believed about that stamp.
One `Hello` from such a disk has always given them the same stamp, so the rule of recovery and the model are unchanged.

**Tests.** `TestLocksAreReleasedInASeriesFromASecondFounding`, whose case on empty volumes is expected to fail, and `TestAGroupThatLostEveryDiskTwiceDoesNotGuessAboutItsSecondLife` (`internal/protocol`). One planted bug.

**Cost.** If both empty members were given profiles from before a replacement, their series looks older than that replacement, and so is open to [core-9](core-9-a-replaced-machine-changes-an-abort.md). Before, that also took a `Hello` from the old machine.

**Why the rest has no fix.** The empty members cannot know a founding that was drawn. So the third cannot tell whether their series is younger than its own disk, or from an earlier life in which all the
acceptors told a client *aborted* and then lost every disk. The disks and the stores hold the same in both cases. In the first, a client may have been told *committed*. No answer fits both, so the part waits for an operator.
A system can avoid that state only by breaking another promise: by refusing work though a majority is up, or by telling a client nothing until a service has heard it.

**Tried, and undone.** The first of those: opening no series until the founding is known. The chart then commits nothing until all its pods have started, and 2 of 1,200 seeds failed.
