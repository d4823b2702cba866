# shard-11001. A repair doubled a retry whose key had moved

**Fixed.**

**How it showed.** A first shard was restored, and lost 24 keyed orders. `shard add` then moved half its slots, and each order was both retried and repaired. Seven were applied twice: those whose work had stayed, and whose key's slot had gone.
With a listed key it happened whether the retry came before the move, after it, or after the repair. With a stated key it happened if the retry came before the move. It was found by reading the fix of [mix-108](mix-108-a-lost-key-that-no-acceptor-knows.md), and is older than that fix.

**Cause.** A repair that could not claim its key, because the slot was elsewhere, went on without it. That is right if the slot left before the restore, since its owner then has the key. A slot that leaves afterwards takes a retry's key out of sight, and lacks the lost one.

**Fix.** The repair is declined if its key's slot is leaving, or if the slot's record says that this store has given it away since its last restore. No format changed.

**Test.** `TestARepairDoesNotDoubleARetryWhoseKeyHasMoved`.

**Cost.** Nothing for a booking. Such a part is mended by hand and settled, as one whose work has moved already was. The record cannot show a move that `3970b333` made, or one that a second restore has followed. [shard-11002](shard-11002-a-lost-key-commits-again-after-a-move.md) keeps a retry from committing there too, unless it has no copy to find.
