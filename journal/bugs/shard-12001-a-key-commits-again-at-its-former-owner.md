# shard-12001. A key committed again at the shard that had given it away

**Fixed.**

**How it showed.** A keyed deposit committed at the first shard alone. The key's slot moved to the second, which was then restored to before the move. A retry was applied at the first shard a second time. It was found by trying the other orders of [shard-11002](shard-11002-a-lost-key-commits-again-after-a-move.md).

**Cause.** The store that keeps a key keeps no copy of it. The second shard's list has only the move, and not the keys that came with it, so `keelwright lost` did not help. By reading, `keelwright key` then called the key free.

**Fix.** A move leaves a key's claims at the source until they expire. So a client in doubt asks the try's other shards of that service for the key itself, and is given the first try's record. [shard-16001](shard-16001-a-keys-former-owner-had-no-part-in-the-retry.md) has since changed which shards it asks. `keelwright key` says *unknown* of a free key if the list has a lost move.

**Tests.** `TestALostKeyCommitsOnceAtTheShardThatHadGivenItAway`, with its twin for SQL, and `TestKeyDoesNotCallFreeWhatALostMoveHadBrought`. The planted bug is `former-owner-is-not-asked`.

**Cost.** One more round trip for each such shard, and only while a key is in doubt.
