# open-15. `upgrade-store` cannot tell that an old replica still runs

**Open.**

**How it showed.** By reading; see [upgrades](../upgrades.md).

**Cause.** A replica that holds no part leaves no sign in the tables. A key that it commits afterwards stays taken, but its record cannot be read. No fix has been tried.

**Test.** `TestAnOldReplicaLeavesNoUnreadableKeyInAnUpgradedStore` (`verify/e2e/upgrade`), in PostgreSQL. A session that sends the old build's statement stands for the replica.
