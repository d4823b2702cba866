# open-7. A program of `28b0bb78` that remains after a split can be answered wrongly

**Open.** Its `Await` asks only the first shard, and its `Update` leaves nothing by which a repair could spare the row; see [the search](../seeded-shards.md). It has no marked test. A shard could refuse to answer such a client, which has not been tried.
