# open-7. A program of `28b0bb78` that remains after a split can be answered wrongly

**Open.** Its `Await` asks only the first shard, and its `Update` leaves nothing by which a repair could spare the row; see [the search](../seeded-shards.md).

**Why a shard cannot refuse.** The question of such a client has the same bytes as that of `9d016a19`, which goes on to ask the other shards. Both read a reply's success and failure alike, and differ only in a flag that the older one passes over. So any answer that stops the one also fails the other's right `Await`. The `Update` runs before any new code does.

**Test.** `TestAClientFromBeforeShardsIsNotToldThatALostPartWasApplied` (`verify/e2e/shards`), which is expected to fail.

**What failed.** A second reader agreed for `Update`. For `Await`, a throwaway trial had a first shard refuse each question that a later call asks. No lost part was then confirmed, but neither was any other: the test's control failed, and so did a correct `Await` in `TestAFormerOwnerConfirmsOnlyWhatCannotHaveBeenLostWithItsHeir`.
A new flag would spare today's clients. Those of `9d016a19` send none, so every `Await` of theirs at a split service would fail during an upgrade.
