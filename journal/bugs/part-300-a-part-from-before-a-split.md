# part-300. `Await` may not confirm a part from before its service was split

**Open.** `TestAPartFromBeforeASplitIsConfirmed` (`verify/e2e/shards`) shows it. The error says that the transaction committed, and any result comes with it.

**How it showed.** A transaction used two shards of one service, and a second service, which then became a first shard. `Await` for that one gave `ErrExpired`.

**Cause.** [One bit of the id](../awaiting-shards.md) speaks for all its services, and a client of `28b0bb78` sets it by chance. A service without shards keeps no list, and a missing list looks like one that has expired.

**Not tried.** Every service could keep a list when the bit is set. That costs each a row, and does nothing for the earlier release's parts.
