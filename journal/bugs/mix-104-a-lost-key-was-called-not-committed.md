# mix-104. `keelwright key` called a lost key not committed

**Fixed.**

**How it showed.** A keyed transaction with one service was lost in a restore. Until `keelwright lost` had run, `keelwright key` said "not committed", and exited with 0.

**Cause.** It took the lack of any copy for proof.

**Fix.** The outcome is unknown until the store has a complete list, in which every entry's key is known.

**Test.** `TestARepairedKeyKnowsItsRequest` and `TestALostKeyThatNoAcceptorKnows`.

**Cost.** For a day after a restore, the command reads the store's list before it calls a key free.
