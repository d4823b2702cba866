# ops-2005. A first move stops another service in the same store

**Fixed.** The search of the operator's tools found it.

**How it showed.** Every part of the other service aborted, also after a restart.

**Cause.** Replicas from before the split are shut out by a default of the fence table, which all the store's services share.

**Fix.** A process that finds the slots of another service in its store gives that column a value, as the shard does. It looks when it starts, and every five seconds. The embedded store checks slots only for the shard's own name.

We rejected refusing the move while another name is bound to the store. A name stays bound after its service has gone.

**Tests.** `TestAMoveLeavesAnotherServiceInTheSameStoreWorking` and `TestAServiceThatRunsOutlastsItsNeighboursSplit` (`verify/e2e/shards`). The search's script declares no sharded table, so it no longer gets as far as a move.

**Cost.** One more read every five seconds in a SQL store. The other service must be upgraded before the move, and if that follows the split within five seconds, its parts abort until then.
