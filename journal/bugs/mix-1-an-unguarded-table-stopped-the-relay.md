# mix-1. A table that a shard could not guard stopped its outbox

**Fixed.** It came with the fix of [shard-2104](shard-2104-a-later-table-has-no-guard.md), and was never released. No event was lost.

**How it showed.** A migration made a table with another shard's row. Work on other tables went on, and added events, but the relay published none, and `outbox.Open` failed.

**Cause.** The outbox's statements are ordinary ones, and those wait until every table is guarded.

**Fix.** While the outbox has borrowed a connection, that skips the look. Its own statements write no sharded table and add no event. `Add` and the publisher's statements are checked as before, and all still wait for the admission.

**Test.** `TestEventsAreRelayedBesideATableThatCannotBeGuarded` (`verify/e2e/shards`), in each SQL store.
