# lang-4006. A function that ignored a shard's refusal of its direct write committed the rest

**Fixed.** The outside search of the clients saw it by reading, and the test below showed it.

**Cause.** `Enlist` refuses a shard's database to the function of `Run`, and only returned an error.

**Fix.** That refusal fails the try, as the others do.

**Test.** `TestATryAbortsThoughItIgnoresThatItCannotUseAShardDirectly` (`verify/e2e/shards`).
