# shard-1010. A client's joined calls never reach a slot's new owner while the former is down

**Fixed.** The outside search of the shards found it.

**How it showed.** Every call went to the dead shard's host, while a new client's committed.

**Cause.** Only steps and payloads made the client search the shards again.

**Fix.** A joined call that gets neither receipts nor a refusal starts that search too.

**Test.** `TestAClientsJoinedCallsFindTheNewOwnerWhileTheFormerIsDown` (`verify/e2e/shards`).

**Cost.** There is none.
