# ops-4101. A backup of slots that had been emptied passed for a move that was made again

**Fixed.** The check of the fix of ops-4002 found that it had missed this case, which takes three restores.

**Cause.** The mark of an emptied slot is a high bit of its generation, so it outranked any later move.

**Fix.** Generations are ordered without that bit, which only breaks a tie.

**Test.** The second case of `TestABackupFromAnUndoneMoveIsNotTakenForOneOfItsRepeat` (`verify/e2e/shards`).
