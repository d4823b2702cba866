# limit-22. A changed `WithShardKey` leaves rows in the wrong shard

**Fixed.** The review of the limits found it.

**How it showed.** An embedded shard started with another function, and callers then looked for its rows elsewhere.

**Cause.** Nothing compared the function with the rows.

**Fix.** A shard does not start if the function puts one of its rows in a slot that it lacks. A saved sample was rejected, since existing stores have none. Only the first million rows are checked, so a change that affects only later keys is missed.

**Test.** `TestAnEmbeddedShardDoesNotStartWithAnotherShardKey` (`verify/e2e/shards`).

**Cost.** Each start of a shard scans those rows.
