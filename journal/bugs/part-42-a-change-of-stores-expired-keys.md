# part-42. After a change of stores, idempotency keys expired within minutes

**How it showed.** The steps of "Changing stores" in the guide to reservations were followed as written, in each direction. Keys then committed twice within the retention, both old ones and new ones.

**Cause.** The guide has `keelwright_clock` copied across, which leaves the old row beside the new table's own. The store read whichever came first, and an update moves a row to the end. So it stamped claims by one clock, and expired them by the other.

**Fix.** It reads the highest (`sqlwork.Clock`). The guide also has the rows copied before the store is opened, since the reservation store reads its floors in `Open`.

**Test.** `TestAKeyCommitsOnceAfterAChangeOfStores` (`store/postgres/reserve`).

**Cost.** None.
