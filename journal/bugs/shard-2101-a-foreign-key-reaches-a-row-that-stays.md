# shard-2101. A foreign key's action changes a row whose slot stays

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** A move deleted a parent row, and its child in another slot was deleted too, or lost its reference.

**Cause.** MariaDB and MySQL do not count cascades, and PostgreSQL's count left updates out.

**Fix.** Before the switch and the deletion, the store looks for rows outside the slots that refer to them, and stops for any. That costs a join for each foreign key.

**Test.** `TestASlotDoesNotMoveFromUnderARowThatRefersToIt` (`verify/e2e/shards`).
