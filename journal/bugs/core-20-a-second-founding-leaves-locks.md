# core-20. A series from a second founding kept its locks after one more lost disk

**How it showed.** At `2e41a96` the seeds 15203206, 15204288 and 1015200142 kept a lock, about one seed in 2,500. In each, two disks of three were wiped again and again.

**Cause.** The two empty members opened a series while the third was away, and stamped it with the founding that they expected to take. They were wiped again.
The third had a whole disk, but the series was not of its era, so it counted as lost too ([core-10](core-10-a-group-begun-on-empty-volumes.md)). Nobody was left to make a quorum.

**Fix.** No series is opened on a guess. A member with a new disk opens one only once it knows the founding: from a member that has it, or because all have met (`era`, in `acceptor/mint.go`).

**Tests.** `TestLocksAreReleasedInASeriesFromASecondFounding` (`internal/protocol`), and the planted bug `series-before-the-founding`.

**Cost.** A majority of empty disks refuses new transactions until another member is there. So a new cluster on empty volumes serves only once all its members have started.

**Rejected.** Trusting the third member about a founding that it has not heard of. It could not tell that from its own group's earlier life, nor from having been replaced.
