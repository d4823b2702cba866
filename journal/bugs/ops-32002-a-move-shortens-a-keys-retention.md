# ops-32002. A move gives a key the target's retention, and the key commits twice

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** Ten keys were committed with the default retention of a day. The service was then restarted with `WithKeyRetention(5s)`, and given a second shard. Under three minutes later all ten were sent again, and four committed a second time under new ids. With no move, all ten gave their first ids. Embedded and PostgreSQL shards both show it, and the embedded one also with a second service that keeps copies of the keys. A new shard that is started without a longer setting of the first should do the same.

**Cause.** A page carries a claim's key and value, and not how long it has left. `PutClaims` (`store/embedded/shard.go`, `store/internal/sqlwork`) dates it by the retention of the replica that imports it.

**Fix.** A page carries how long each claim has left by its source's own clock, and the target keeps it for the longer of that and its own retention. No clocks are compared, and the time is rounded up.

**What we considered.** A new layout of the page would stop a move between 0.2.0 and this build, and the command reads pages too. So the times go in one more claim at the page's end. A target of 0.2.0 keeps that until it expires, and dates the others as before. The fix therefore holds once both shards are upgraded.

**Tests.** `TestAKeyKeepsItsOwnRetentionWhenItsSlotMoves` and its twin in SQL (`verify/e2e/shards`), and `TestAPageCarriesHowLongItsClaimsHaveLeft`.

**Cost.** About three bytes for each claim that moves, and 35 for each page. A booking pays nothing.
