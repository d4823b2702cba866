# grow-1. `Await` gave up early if a service's first shard stalled

It broke the promise that `Await` waits for as long as its context allows. Nothing was lost, and a second call succeeded.

**How it showed.** A commit was in the second of two shards, and the first was frozen for three seconds. After 2.4 s of its 30, `Await` returned an `UnappliedError`.

**Cause.** Once the first shard has said that it has no part, the client asks it how many shards there are. It asked once, and took silence for the answer.

**Fix.** It asks until the shard answers, plainly has no table, or the context ends. The check of a shard's heirs already did so, and the two now share the loop.
Each question is new, since a table from before the commit could leave out the shard that has the part.

**Test.** `TestAwaitWaitsForAStalledShardForAsLongAsItsContextAllows` (`internal/client`).

**Cost.** With a shard down for good, such an `Await` takes its whole context, as it does for any other service.
