# sql-2104. A batch erased a pooled session's own custom settings

**Open.** The case that was shown is fixed, and a narrower one is left. The fix of [sql-1019](sql-1019-a-setting-reached-other-parts.md) caused it.

**Found by** the search that tried to break the SQL stores' fixes.

**How it showed.** PgBouncer's `connect_query` set a tenant. Parts, and the pooler's other clients, committed rows with none.

**Cause.** `RESET ALL` followed each part, and only the custom settings that some routine made were put back.

**Fix.** Settings are put back by name. A setting matters only if something reads it, so the names include those that any routine, statement or stored expression reads.

**What is left.** If a routine or a `Custom` reads a name that it builds, the store still uses `RESET ALL`. So it does in the cases of [sql-2202](sql-2202-a-setting-with-a-built-name-reached-other-parts.md) and [sql-2203](sql-2203-a-privileged-setting-stopped-a-commit.md). A session's custom setting whose name no code spells is then lost, since nothing tells it from a part's. Put it on the role or the database.

**Test.** `TestTheSessionKeepsItsOwnSettingsWhenAPartsAreUndone` (`store/postgres/reserve`) has a case for each. The second is expected to fail.

**Cost.** Where parts go one by one, each batch reads all the code, and each part lists the server's settings.
