# open-15. `upgrade-store` cannot tell that an old replica still runs

**Fixed.**

**How it showed.** By reading; see [upgrades](../upgrades.md).

**Cause.** A replica that holds no part leaves no sign in the tables. A key that it commits afterwards stays taken, but its record cannot be read.

**Fix.** The upgrade gives the stamp of a claim a default that fails. The earlier builds leave that column out, so such a replica's transaction aborts, and today's stores always give it a value. The reservation store's upgrade already dropped the old routines.

We rejected looking for the replica's sessions, which misses one that is cut off. A replica that was left running can still commit a part without a key or a result, for as long as its old cluster runs.

**Tests.** `TestAnOldReplicaLeavesNoUnreadableKeyInAnUpgradedStore` and `TestAnOldReplicaSavesNoKeyInAnUpgradedMariaDBStore` (`verify/e2e/upgrade`). A session that sends the old build's statement stands for the replica.

**Cost.** A store that this release has upgraded needs a service of this release too.
