# sql-2104. A batch erased a pooled session's own custom settings

**Fixed.** The fix of [sql-1019](sql-1019-a-setting-reached-other-parts.md) caused it.

**Found by** the search that tried to break the SQL stores' fixes.

**How it showed.** PgBouncer's `connect_query` set a tenant. Parts, and the pooler's other clients, committed rows with none.

**Cause.** `RESET ALL` followed each part, and the server cannot list the custom settings that would have to be put back.

**Fix.** Settings are put back by name, for each name that any routine, statement or stored expression makes or reads. That is not enough where names are built, or where a setting is privileged.
The rule for those is that `RESET ALL` runs only in a session in which nobody else can have made a setting: the server's process is the one that the store was told of, and the database has no login trigger. In any other session the part fails, before its vote where that can be foreseen, and says what to change.

- The first fix kept `RESET ALL` for those cases in every session, and so only narrowed the bug.
- To refuse every database that has a routine which builds a name would stop services that never call it. So a routine counts only if a trigger, a stored expression or a `Custom` may lead to it.
- A transaction for each part would end its local settings, but not those that it makes for the session.

**Tests.** `TestTheSessionKeepsItsOwnSettingsWhenAPartsAreUndone`, `TestBehindAPoolerNoPartRunsWhoseSettingsCouldNotBeUndone` and `TestAPrivilegedSettingErasesNoneThatALoginHasMade` (`store/postgres/reserve`).

**Cost.** Where parts go one by one, each batch reads all the code, and each part lists the server's settings. Behind a pooler or a login trigger, two kinds of SQL that `9d016a19` ran are refused. If such code first appears after a vote, the outcome waits until it is changed.
