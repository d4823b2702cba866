# core-20. A series from a second founding can keep its locks after one more lost disk

**Open.** No fix is known. `TestAnOperatorCanReleaseLocksInASeriesFromASecondFounding` shows how the wait ends. It is a miss against P4, as the simulator checks it. No outcome changes.

**How it showed.** At `2e41a96` the seeds 15203206, 15204288 and 1015200142 kept a lock, about one seed in 2,500. In each, two disks of three were wiped again and again.

**Cause.** The two empty members opened a series while the third was away, and stamped it with the founding that they would take if the third was empty too. They were wiped again.
The third had a whole disk, but the series was not of its era, so it counted as lost too ([core-10](core-10-a-group-begun-on-empty-volumes.md)). Nobody was left to make a quorum.

**Test.** `TestLocksAreReleasedInASeriesFromASecondFounding` (`internal/protocol`) is expected to fail.

**Tried, and undone.**

- Opening no series until the founding is known. The chart then commits nothing until all its pods have started, and 2 of 1,200 seeds failed.
- Stamping it with the founding of a formatted group, so that the third disk counts (`76f746c4`). That released the locks, and gave a wrong answer. The third member was replaced, the group told a client *aborted*,
  a disk was emptied, and the old machine came back: both services applied their parts. It took no stale profile. `TestAReplacedMachineDoesNotCountInASeriesThatEmptyDisksOpened` fails with that change,
  and passes before it and now. It is also a planted bug.

**Why no rule of recovery can fix it.** The third member cannot tell whether it has missed a commit, or an abort that the others chose with its successor. Nor, if its founding was drawn, can it tell whether the series is from an earlier life
(`TestAGroupThatLostEveryDiskTwiceDoesNotGuessAboutItsSecondLife`). The disks and the stores hold the same each time, and a client may have been told either outcome. So the part waits for an operator.
A system can avoid that state only by breaking another promise: by refusing work though a majority is up, or by telling a client nothing until a service has heard it.
