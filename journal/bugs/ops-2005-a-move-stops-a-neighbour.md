# ops-2005. A first move stops another service in the same store

**Open.** The search of the operator's tools found it.

**How it showed.** Every part of the other service aborted, also after a restart.

**Cause.** Replicas from before the split are shut out by a default of the fence table, which all the store's services share.

**What is left.** The split could be refused while another name is bound to the store, or the shutting out could name its service. Neither has been tried.

**Test.** `TestAMoveLeavesAnotherServiceInTheSameStoreWorking` (`verify/e2e/shards`).
