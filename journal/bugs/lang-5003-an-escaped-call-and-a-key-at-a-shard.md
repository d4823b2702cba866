# lang-5003. With a key at a later shard, every retry sent an escaped call again

**Fixed.** The outside search of joined work found it.

**How it showed.** A keyed `Run` committed, and its repeat reached a replica without Keelwright. If the key's slot was not the first shard's, each of ten retries was told *unknown*, and that replica booked ten times.

**Cause.** The client remembered the escape under the shard's name, and looked for it under the service's.

**Fix.** Both use the service's name. The plan's other uses of that name all follow the search for the shard.

**Test.** `TestAnEscapedCallIsNotSentAgainWhicheverShardHasItsKey` (`verify/e2e/shards`).

**Cost.** None.
