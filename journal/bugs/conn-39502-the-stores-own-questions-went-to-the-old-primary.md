# conn-39502. After a switchover, the store's own questions went to the old primary

**Fixed.** It was a lead of the search of clients and connectors at `aeb32630`. See [the design](../mysql-switchovers.md).

**How it showed.** Only in a test. After a switchover, a MySQL store said that it had never been used, though another replica had raised its floors. By reading, a receipt, a shard's slots and a part's attach lock could be read from the old primary too.

**Cause.** Only inspections and votes asked whether their server was writable. Every other question took any connection from the pool for outcomes.

**Fix.** A connection leaves that pool again only if its server was writable within the last 100 ms. The look for a receipt and for an attach lock also ask in the same statement.

**Test.** `TestNoQuestionGoesToAPrimaryThatWasMadeReadOnlyEarlier`.

**Cost.** Each of the eight connections for outcomes takes one more round trip, at most once in 100 ms. A part with no standby does not use them.
