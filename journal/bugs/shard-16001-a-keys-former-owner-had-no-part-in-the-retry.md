# shard-16001. A key committed again if its former owner had no part in the retry

**Fixed.** It was a wrong answer.

**How it showed.** A keyed deposit committed at the first shard alone. A move gave the key's slot to the second shard, and the deposit's to the third. The second was restored to before the move, and repaired. A new client's retry was then applied at the third shard a second time.

**Cause.** The fix of [shard-12001](shard-12001-a-key-commits-again-at-its-former-owner.md) asked only the shards that the tries had reached. Only the first still had the key. The second shard's list has the move and not its keys, so `keelwright lost` could not help.

**Fix.** A shard that calls a key free in doubt also says whether a repair has emptied its slot, which the slot's generation shows. The client then reads the shards' tables, and asks each former owner of that slot. In any other slot it asks none, since the owner has all that its moves brought. No stored format changed.

**Wrong guesses.** The first test passed, because its client had an old map, and so tried the first shard before it was redirected. The first fix had the client find the emptied slot in a table that could be a second old. An existing test restores a shard in less than that, and failed.

**Another option.** The repair could copy the keys back from the former owners, and tries would then pay nothing. That needs two new orders, and was not built.

**Tests.** `TestALostKeyCommitsOnceThoughItsFormerOwnerHasNoPartInTheRetry`, with its twin for SQL. The planted bug is still `former-owner-is-not-asked`.

**Cost.** Until the keys' retention has passed since the restore, a keyed try in an emptied slot asks every shard for its table, and is *unknown* while one is down. That was not timed.
