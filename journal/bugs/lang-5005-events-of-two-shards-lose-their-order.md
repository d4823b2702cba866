# lang-5005. After a split, events with one topic and key are published out of order

**Refused.** The outside search of the clients found it.

**How it showed.** A service was split by customer, and its events had a vessel's name for their key. Of 100 that were committed one at a time, the first were published as 0, 1, 2, 3, 5, 7, 4, 6. It takes no fault.

**Cause.** Each shard has its own table and relay, and an event's key need not belong to the slot of the work that adds it.

**Fix.** An event is a row of its key's slot. A trigger on `keelwright_outbox` shares that slot as the guard of a sharded table does, and refuses the event unless the shard serves it. So one shard at a time adds a key's events, and a move already waits until they are published.
An event with no key has no order, and passes. So does one whose id has the tag of another service in the same database.

**What we considered.** A common sequence for each key is a new protocol, in which one shard's outage stops every shard's events. A check in `Add` would miss a move that is under way, and any program that inserts events by SQL.

**Test.** `TestAKeysEventsKeepTheirOrderWhicheverSlotsAddThem` (`verify/e2e/shards`), in each SQL store.

**Cost.** A split service must key its events by the shard key, even if another key was in order, such as an invoice's number. An event with a key costs a hash and a locking read of its slot's record, inside its own statement. A service without shards has no trigger.

**A table that is made after the split.** Its trigger follows within about two seconds, as for any new table, and `Open` used to return at once. An outbox's first `Open` now waits for the trigger, and fails after 15 seconds. It asks the database, so the rule holds for any pool, and for a table that a migration made.
Only the first waits, which is known by the absence of leases, so no restart or upgrade depends on it. To have each shard make the table would give it the wrong owner, in services that may never want it.
Work and ordinary statements that insert events by their own SQL wait as for any new table ([shard-2104](shard-2104-a-later-table-has-no-guard.md)). MariaDB and MySQL hide triggers in silence, so there the first `Open` goes by the slots. It fails for a user who may not read them, or who sees no guard at a shard (`TestAUserWhoSeesNoTriggersIsGivenNoUnguardedOutbox`).
`TestAnOutboxThatIsNewAtAShardTakesNoOtherShardsEvent` shows the wait.
