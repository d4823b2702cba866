# open-7. A program of `28b0bb78` that remains after a split can be answered wrongly

**Partly open.** Its `Await` asked only the first shard, and is now refused. Its `Update` leaves nothing by which a repair could spare the row; see [the search](../seeded-shards.md).

**Why a shard cannot refuse.** The question of such a client has the same bytes as that of `9d016a19`, which goes on to ask the other shards. Both read a reply's success and failure alike, and differ only in a flag that the older one passes over.

**What failed.** A trial had a first shard refuse each question that a later call asks. No lost part was then confirmed, but neither was any other. A new flag would spare today's clients, but not those of `9d016a19`.
To refuse only transactions that span shards is no better: `9d016a19` then seeks their list at the next shard, which has none, and reports a loss.

**Fix of `Await`.** An acceptor can tell the two apart. Since `9d016a19` every client says in its knock that it yields to services, and `28b0bb78` sends a zero there.
An acceptor passes such a client no reply that a first shard has flagged, and tells it to upgrade instead. A service without shards answers it as before.

**What remains.** An acceptor of `9d016a19` passes the reply on. The `Update` runs before any new code does, so nothing can refuse it.

**Tests.** `TestOnlyAClientFromBeforeShardsIsRefusedAFirstShardsWord` (`verify/e2e/upgrade`) runs the clients of both releases. `TestAClientFromBeforeShardsIsNotToldThatALostPartWasApplied` (`verify/e2e/shards`) shows what an earlier acceptor lets through, and is expected to fail.

**Cost.** Every `Await` of `28b0bb78` at a split service fails, even for a transaction from before the split. All replies to such a client go through the acceptor's state machine, and not its shortcut; that was not measured.
