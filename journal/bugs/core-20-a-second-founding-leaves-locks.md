# core-20. A series from a second founding can keep its locks after one more lost disk

**Open.** It is a miss against P4, as the simulator checks it. No outcome changes.

**How it showed.** At `2e41a96` the seeds 15203206, 15204288 and 1015200142 kept a lock, about one seed in 2,500. In each, two disks of three were wiped again and again.

**Cause.** The two empty members opened a series while the third was away, and stamped it with the founding that they expected to take. They were wiped again.
The third had a whole disk, but the series was not of its era, so it counted as lost too ([core-10](core-10-a-group-begun-on-empty-volumes.md)). Nobody was left to make a quorum.

**Test.** `TestLocksAreReleasedInASeriesFromASecondFounding` (`internal/protocol`) is expected to fail.

**Tried, and undone.** Opening no series until the founding is known, from a member that has it or because all have met. The test then passes. But a majority of empty disks
commits nothing while the others are away, and the simulator demands that it does: 2 of 1,200 seeds failed.

**Left to try.** A stamp that marks such a series as opened on a guess. The third member cannot simply be trusted about any other founding: it may be from the group's earlier life, or from after a replacement.
