# open-7. A program of `28b0bb78` that remains after a split can be answered wrongly

**Fixed,** by refusing such programs. Its `Await` asked only the first shard. Its `Update` leaves nothing by which a repair could spare the row; see [the search](../seeded-shards.md).

**Why a shard cannot refuse.** The question of such a client has the same bytes as that of `9d016a19`, which goes on to ask the other shards. Both read a reply's success and failure alike, and differ only in a flag that the older one passes over.

**What failed.** A trial had a first shard refuse each question that a later call asks. No lost part was then confirmed, but neither was any other. A new flag would spare today's clients, but not those of `9d016a19`.
To refuse only transactions that span shards is no better: `9d016a19` then seeks their list at the next shard, which has none, and reports a loss.

**The first fix.** Since `9d016a19` every client says in its knock that it yields to services, and `28b0bb78` sends a zero there. An acceptor passed such a client no reply that a first shard had flagged.

**Fix.** An acceptor gives such a client [no session](../versions-of-messages.md). And such a program can open only an embedded store of format 3.
So a store of that format counts as updated, and moves to format 4 before it is served as a shard. Its notes of drained slots no longer count either, since an update may have followed them.

**What lost.** To move every store to format 4 at `Open` closes no more, and would stop every embedded service from rolling back to `3970b333`.

**Tests.** `TestProgramsFromBeforeTheReleaseAreRefusedAndTheirDataOpens` (`verify/e2e/upgrade`) and `TestARepairSparesTheRowsOfAStoreThatHasHadFormat3` (`store/embedded`).

**Cost.** A first shard that has had format 3 needs `--discard` after a restore from before a move, and to finish a move that was under way at the upgrade. A shard cannot be rolled back. An acceptor that has yet to be upgraded refuses nothing.
