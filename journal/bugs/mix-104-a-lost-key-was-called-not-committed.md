# mix-104. `keelwright key` called a lost key not committed

**Fixed.**

**How it showed.** A keyed transaction with one service was lost in a restore. Until `keelwright lost` had run, `keelwright key` said "not committed", and exited with 0.

**Cause.** It took the lack of any copy for proof.

**Fix.** The outcome is unknown until the store has a complete list. An entry without its key, whose coordinator was away, still goes unseen.

**Test.** `TestARepairedKeyKnowsItsRequest`.

**Cost.** Nothing.
