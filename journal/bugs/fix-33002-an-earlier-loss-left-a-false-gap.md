# fix-33002. A part that an earlier restore had lost left a false gap, and held the keys

**Fixed.** The review of the rules for keys, on real processes, found it before any release. It came with [the search from the backup's floors](../keys-after-a-restore.md).

**How it showed.** A store had been restored and repaired. After a second restore its list had a gap, and it took no new key.

**Cause.** The search looks for the receipts of the last commits below each floor, and a part that was lost has none, even once it is repaired.

**Fix.** It passes over the parts that are on the list. A store that keeps no list can still get such a gap.

**Test.** `TestAPartThatAnEarlierRestoreLostLeavesNoGapBelowALaterBackupsFloor` (`verify/e2e/restore`).

**Cost.** None.
