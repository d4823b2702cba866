# ops-22001. A move to another cluster hid a restore

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** In the new cluster the store "has not been restored", and its listed keys committed again.

**Cause.** A store's restores were read only in a generation above 0, and generations begin afresh in each cluster.

**Fix.** They are read whenever a store has passed its check. A list that was open at the move has a gap.

**Test.** `TestAStoresDoubtOfItsKeysGoesWithItToAnotherCluster` (`cmd/keelwright`).

**Cost.** Each start asks the store for one more floor.
