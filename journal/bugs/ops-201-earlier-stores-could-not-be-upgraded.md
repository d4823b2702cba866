# ops-201. The stores of earlier builds could not be upgraded

**State.** Fixed.

**How it showed.** Every store refused the data of `df0bf7a`. The guide's way round lost the idempotency keys, so a retried order was booked again. It also said to copy an embedded store's rows out, which could not list them.

**Fix.** `keelwright upgrade-store`, and `Keys` in the embedded store. [Upgrades](../upgrades.md) has the design.

**Test.** `TestTheStoresOfEarlierBuildsAreUpgradedWhole` and `TestAnEmbeddedStoresUpgradeSurvivesAPowerCutAnywhere` (`verify/e2e/upgrade`).

**Cost.** Eight bytes for each old claim, until it expires.
