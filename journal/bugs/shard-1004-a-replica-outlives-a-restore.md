# shard-1004. A replica that outlives a lossy failover serves slots that were given away

**Fixed.** The outside search of the shards found it.

**How it showed.** A paused replica came back after the other had accepted the loss. It committed work for another shard's customer, and the repair deleted that.

**Cause.** A process kept the generation of its first admission, which matched the restored records.

**Fix.** The tenure follows the generation in which the process may begin work, and work that began in another cannot be prepared. The doubt is also written into the records. The script was rerun with `--discard` in its last repair.

**Test.** `TestAReplicaThatOutlivesARestoreSharesItsDoubtAndItsRepair` (`verify/e2e/shards`).

**Cost.** Each process of a shard reads its records every two seconds.
