# core-2202. A move changed a row whose reference was written while the slot moved

**Fixed.** The attempt to break the fix of [shard-2101](shard-2101-a-foreign-key-reaches-a-row-that-stays.md) found it.

**How it showed.** A call at a slot that stayed added a row that referred to a customer, whose slot was moving. The call committed, the command reported success, and the reference was NULL.

**Cause.** The look for references could not see one that was not yet committed. The deletion waited for that commit, and then ran the key's action.

**Fix.** Before it deletes, the store locks the rows that a key can refer to, and then looks again. InnoDB locks only the index that is referred to, so there the rows are locked through that index. To count updated rows would not do, since MySQL counts no key's action.

**Test.** `TestAMoveKeepsAReferenceThatCommitsWhileItWaits` (`verify/e2e/shards`).

**Cost.** A deletion takes two more queries for each foreign key, and the store's user needs `UPDATE` on a table that is referred to. A reference that commits after the switch does not undo it: the command stops, and the old shard keeps the rows until the reference is removed.
