# Checked moves and repairs

**The problem.** A move deleted rows by a predicate, and trusted the application's functions and every writer. A repair trusted the numbers of generations.
Searches lost committed rows through each: [case-1001](bugs/case-1001-a-move-changes-values.md), [shard-1002](bugs/shard-1002-a-write-to-another-slot.md) and [shard-1008](bugs/shard-1008-a-lost-disk-comes-back.md).

**The rule.** A leftover slot's record has the digest of the rows that may be deleted. Any other rows stay until an operator says `--discard`.
The digest takes a field that a leftover did not use, so the record's format is the same.

| how the slot became a leftover | which rows may go |
| --- | --- |
| A move gave it away. | Those whose digest the target matched, in the transaction of the switch. |
| A copy was given up. | The copy, unless its source has been restored. |
| A repair gave it away. | None, except in an embedded first shard that no order had touched, at its first restore. |
| Its owner was opened without its rows. | None. |

A SQL store sums the hashes of the declared tables' rows, and counts the rows that the application's function deletes. The embedded store copies its own bytes and fences every use, so its digest is a constant.

## What else was considered

- **The store copies the rows itself.** With the tables declared it could. But the order of foreign keys, generated columns and the application's own triggers differ in every schema, and existing functions already deal with them.
- **A running digest of the exported rows.** It goes through the application's function, so it misses what that drops.
- **Refusing every row outside the caller's slot,** as the embedded store does. A trigger would need the caller's slots in the session, and a write from outside has none. Sharing each row's own slot covers both, and keeps a write that is safe.
- **A session setting that lets a move past the guard.** In MariaDB it would outlive a failed transaction on a pooled connection. A move instead opens the records within its own transaction, and replaces them before it ends.
- **A list of moves in each record,** to show whose rows came from whose. It has no bound, and says nothing of writes to a restored database before its service starts.

## Wrong guesses

The first shard's original rows seemed stale whenever another shard owned the slot. They are not if the owner was emptied later, or got its rows from an older backup.
An abandoned copy seemed always safe to delete, but it can have rows that its restored source has lost. One of the first twelve seeds of `TestOnlyARestoreLosesARowAndNoSlotHasTwoOwners` lost a row before these were closed, and none of thirty afterwards.

The triggers and the further reads have not been timed.
