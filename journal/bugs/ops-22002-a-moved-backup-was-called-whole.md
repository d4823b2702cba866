# ops-22002. A backup that was moved in with `/backup` was called whole

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** `keelwright lost` said that it lacked nothing, and its lost keys committed again.

**Cause.** Only a generation's word noted a restore.

**Fix.** That suffix notes one too, whose list has a gap. Every store's refusal of a move asks about it.

**Test.** `TestAStoresDoubtOfItsKeysGoesWithItToAnotherCluster` (`cmd/keelwright`).

**Cost.** Such a move needs `--free-keys`.
