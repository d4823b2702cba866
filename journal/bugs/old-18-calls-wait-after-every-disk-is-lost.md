# old-18. After every acceptor's disk is lost, a few calls wait until their contexts end

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** A client outlived every acceptor's disk. In each of four clusters, two of its calls took ids of a lost series, and waited until their contexts ended, once for 70 s. A lookup of those ids got no answer either, and every later call committed. [That search](../late-changes-from-outside.md) tried no fix.

**Test.** `TestACallIsAnsweredThoughEveryDiskThatKnewItsSeriesIsLost` (`internal/protocol`), which is expected to fail. Its call is under way when the disks are lost. One that is first sent afterwards is refused as stale.
