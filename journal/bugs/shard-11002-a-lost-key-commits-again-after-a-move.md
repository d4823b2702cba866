# shard-11002. A lost key commits again after its slot has moved

**Fixed.**

**How it showed.** A first shard was restored, and its lost parts were listed with their keys. A retry was then told `ErrLost`, as it should be. After `shard add`, a retry whose key's slot had moved committed as a new transaction, and billing, which had lost nothing, applied the order twice.

**Cause.** A client looked for a key's copies only if the key's store said that it had been restored. The slot's new owner had not been, and the list's copy of the key stays behind. The other services leave an earlier copy alone, since it may only have outlasted its key.

**Fix.** The doubt moves with the slot. A move's first page has the time of each restore that its source knows of, and the target keeps those in floors. It names the restored shards when it calls a key free, so the client and `keelwright key` ask their lists too. No stored format changed. [The journal](../whole-books.md#a-lost-key-whose-slot-moves) has the other options.

**Tests.** `TestAListedKeyDoesNotCommitAgainAfterAMove`, `TestAKeyThatOnlyAListHasIsFoundAfterAMove`, and those in `verify/e2e/shards/lost_keys_test.go`. The planted bugs are `doubt-stays-behind`, `doubt-moves-once` and `doubt-by-generation`.

**Cost.** Nothing for a slot that has never moved. Otherwise a process reads one floor when it first finds a key free in a slot. Until the keys' retention has passed since a restore, keyed work in the moved slots pays what it does at the restored shard, and needs that shard to answer.
