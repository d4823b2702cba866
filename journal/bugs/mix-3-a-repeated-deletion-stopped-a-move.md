# mix-3. In MariaDB, a move stopped and blamed the function that deletes

**Fixed.** `832a2110` has it too. No data was lost, and the command could be run again.

**How it showed.** Under load, a move stopped with "the function that deletes slots 1022 to 1022 would remove 190 rows, and the sharded tables have 95 there". The function was right.

**Cause.** A statement that meets a lock is undone and repeated with a wait. `Handler_delete`, by which the deletion is checked, counts both attempts.

**Fix.** Too high a count after a repeat is a conflict, so the order is tried again. With no repeat it is refused as before. Nothing is deleted in either case.

**Test.** `TestAMoveGoesOnThoughItsDeletionMeetsALockHalfway` (`verify/e2e/shards`).
