# sql-164. In PostgreSQL, renaming a schema hid its triggers from the store

**How it showed.** A schema took the name of one in the search path. A joined call then reached a trigger there that makes a setting for the session, and was not refused ([sql-10](sql-10-a-session-setting-slips-in.md)).

**Cause.** The store remembers which code is in the search path. The fix of [sql-132](sql-132-a-renamed-table-hid-its-triggers.md) noticed a table's new name, but not a schema's.

**Fix.** The catalog's version includes the schemas (`linksVersion`, in `store/postgres/indirect.go`).

**Test.** `TestARenamedSchemaDoesNotHideItsTriggers` (`store/postgres`).

**Cost.** Each work also reads `pg_namespace`.

**Attacked** by somebody else, with other ways into the search path. That found [sql-192](sql-192-a-new-search-path-hid-triggers.md).
