# lang-5005. After a split, events with one topic and key are published out of order

**Open.** The outside search of the clients found it.

**How it showed.** A service was split by customer, and its events had a vessel's name for their key. Of 100 that were committed one at a time, the first were published as 0, 1, 2, 3, 5, 7, 4, 6. It takes no fault.

**Cause.** Each shard has its own table and relay, and an event's key need not belong to the slot of the work that adds it.

**What we considered.** No fix was tried, for lack of time. To keep the order, the shards need a common sequence for each key, and each relay must wait for the others. That is a new protocol, in which one shard's outage stops every shard's events.
`Add` could refuse a key of another slot. But it would also refuse keys that are in order, such as an invoice's number in a service that is split by customer.

The guides now say how to choose keys that keep their order. That is no fix.

**Test.** `TestAKeysEventsKeepTheirOrderWhicheverSlotsAddThem` (`verify/e2e/shards`) is marked.
