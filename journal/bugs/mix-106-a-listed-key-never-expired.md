# mix-106. A key that had once been listed as lost never expired

**Fixed.**

**How it showed.** By reading. If such a key was used again after its retention, within a day of a later restore, the new request was told that it had committed, with the old id.

**Cause.** The list saves a copy of each lost key, and like the list that is kept for good.

**Fix.** That copy counts only for as long as the key would have been kept.

**Test.** `TestAListedKeyIsFreeAfterItsRetention`.

**Cost.** One more read when a copy is found.
