# sql-2202. A setting reached other parts if a stored expression built its name

**Fixed.** The fix of [sql-2104](sql-2104-a-batch-erased-a-poolers-setting.md) caused it.

**Found by** the second search that tried to break the SQL stores' fixes.

**How it showed.** A function with a `RETURN` body read `'app.' || k`. Entries were committed under another part's clerk.

**Cause.** The store looked for a built name only in text, and the server keeps such a body as a tree.

**Fix.** It looks in those trees too, and then uses `RESET ALL`. So it does if a default, a view or the like reads a built name.

**Test.** `TestAPartsSettingReachesNoOtherPart` (`store/postgres/reserve`).

**Cost.** Behind a pooler, [such parts are refused](sql-2104-a-batch-erased-a-poolers-setting.md).
