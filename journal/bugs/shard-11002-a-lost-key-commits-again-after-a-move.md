# shard-11002. A lost key commits again after its slot has moved

**Open.**

**How it showed.** A first shard was restored, and its lost parts were listed with their keys. A retry was then told `ErrLost`, as it should be. After `shard add`, a retry whose key's slot had moved committed as a new transaction, and billing, which had lost nothing, applied the order twice.

**Cause.** A client looks for a key's copies only if the key's store says that it has been restored. The slot's new owner has not been, and the list's copy of the key stays behind. The other services leave an earlier copy alone, since it may only have outlasted its key.

**Workaround.** After a restore, repair every lost part before the next `shard add`. If any keyed part was settled and not repaired, wait for the keys' retention too.

**Options.** Neither has been built.

| option | what it costs |
| --- | --- |
| `shard add` refuses a source whose books are not whole | A restore, a repair of the shards and a move, which `3970b333` allows, would need `keelwright lost` in between. A settled part's key is still free afterwards. |
| A moved slot carries the time of its source's restore | It covers every case, and changes the format of a slot's record. |

**Test.** `TestAListedKeyDoesNotCommitAgainAfterAMove`, which is marked. Its control retries the keys that stay.
