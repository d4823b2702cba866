# core-5104. `status NAME` still passed in two cases where a shard was missing

**Fixed.** The check of the fixes of [core-5101](core-5101-a-new-acceptor-listed-a-revoked-shard.md) and [core-5102](core-5102-status-failed-whenever-a-pause-would.md) found it, and they caused part of it.

**Cause.** A service of `9d016a19` gives no count of its shards, which was taken for none. And a shard that had never reached one acceptor passed if it was connected to another.

**Fix.** The command fails in both cases, and says why.

**Test.** `TestStatusFailsForAShardThatHasNeverReachedOneAcceptor` (`cmd/keelwright`). The first case has only the script of the search.
