# shard-1006. Shards that are restored into a new cluster doubt nothing

**Fixed.** The outside search of the shards found it.

**How it showed.** Two backups from either side of a move both served the same slots.

**Cause.** A new cluster counts generations afresh, so the records' tenure matched.

**Fix.** A shard puts every slot that it owns in doubt before it joins another cluster. Mixing the cluster into the tenure was rejected, since a store that had changed clusters earlier would be doubted at its upgrade.

**Test.** `TestAShardThatJoinsAnotherClusterServesNothingUntilItIsRepaired` (`cmd/keelwright`).

**Cost.** `shard repair` must follow every such move.
