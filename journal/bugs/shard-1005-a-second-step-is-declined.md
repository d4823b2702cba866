# shard-1005. After `shard add`, a second step is declined and the first still commits

**Fixed.** It is [record-1002](record-1002-half-of-a-transfer-commits.md), as the outside search of the shards found it.
