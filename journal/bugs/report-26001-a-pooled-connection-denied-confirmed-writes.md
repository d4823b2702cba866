# report-26001. Behind PgBouncer, the store's pool denied confirmed writes after a switchover

**Fixed.** It was found by the search for situations that other projects' users have reported, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** Ten seconds after a switchover, 20 of 20 reads through the pool gave an old balance, from a standby that was 300 ms behind.

**Cause.** It is [conn-21001](conn-21001-a-pooled-connection-stayed-on-a-standby.md), found by another search.

**Fix.** The same.

**Tests.** `TestNoRouteLosesOrDeniesAWriteInAnySwitchover`.

**Cost.** The same.
