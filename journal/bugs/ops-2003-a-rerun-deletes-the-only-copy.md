# ops-2003. After its target is restored, `shard add` deletes the only copy of a slot's rows

**Fixed.** The search of the operator's tools found it.

**How it showed.** The target was lost between a switch and the deletion. The next command deleted the source's rows.

**Cause.** The command cleared leftovers away before it looked whether each slot had an owner.

**Fix.** It deletes nothing until every slot is open. A repair that opens a slot empty first tells the others to keep their leftovers.

**Test.** `TestARepairKeepsTheSourcesRowsIfTheTargetHasLostItsCopy` (`verify/e2e/shards`).

**Cost.** An operator must carry the kept rows over by hand.
