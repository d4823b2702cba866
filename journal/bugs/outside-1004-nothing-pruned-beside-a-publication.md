# outside-1004. Beside a publication of all tables, the PostgreSQL stores pruned nothing

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**Cause.** PostgreSQL refuses `UPDATE` and `DELETE` on a published table with no key and no replica identity. Three of the stores' tables had neither.

**Fix.** New tables have `REPLICA IDENTITY FULL`, and `Open` gives it to earlier ones. If it cannot, and the table is published, it fails with the statement to run. The formats keep their numbers, since every release can use such tables.

**Tests.** `TestAnEarlierStoreIsPrunedBesideAPublication` and `TestConformanceUnderAwkwardSettings`, in both stores.

**Cost.** The first `Open` locks each of those tables for a moment.
