# part-300. `Await` may not confirm a part from before its service was split

**Fixed.** Parts that an earlier release has applied, and plain payloads from a client of `28b0bb78`, still have no list.

**How it showed.** A transaction used two shards of one service, and a second service, which then became a first shard. `Await` for that one gave `ErrExpired`.

**Cause.** [One bit of the id](../awaiting-shards.md) speaks for all its services. A service without shards kept no list, and a missing list looks like one that has expired.

**Fix.** Every store that can become a shard keeps the list when the bit is set.

**Test.** `TestAPartFromBeforeASplitIsConfirmed` (`verify/e2e/shards`).

**Cost.** Each such part takes one more row.
