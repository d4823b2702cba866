# core-20. A series from a second founding can keep its locks after one more lost disk

**Open.** It is a miss against P4, as the simulator checks it. No outcome changes.

**How it showed.** At `2e41a96` the seeds 15203206, 15204288 and 1015200142 keep a lock, about one seed in 2,500. In each, two disks of three are wiped again and again, and the transaction's series has a new founding in its id.

**Cause.** Only the last seed was traced. The two empty members found the group anew while the third was away, opened a series, and were wiped again. The third had a whole disk, but the series was not of its era, so it counted as lost too (`LostIn`, since [core-10](core-10-a-group-begun-on-empty-volumes.md)). All three and both services then make no quorum.

**Test.** `TestLocksAreReleasedInASeriesFromASecondFounding` (`verify/sim`) replays those seeds, and may fail. It should become a script, since a seed changes with the protocol.

**Not tried.** Any fix. A member that cannot have heard of a founding may be one that was replaced, so the rule must not simply be dropped.
