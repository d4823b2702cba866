# sql-192. In PostgreSQL, a new default search path hid triggers from the store

**How it showed.** As [sql-164](sql-164-a-renamed-schema-hid-its-triggers.md), after the server's `search_path` was changed while the service ran.

**Cause.** The store remembers which code is in the search path, and noticed only changes to the catalog.

**Fix.** The version includes the schemas in the session's path (`routinesVersion`, in `store/postgres/admit.go`).

**Test.** `TestASchemaThatJoinsTheSearchPathDoesNotHideItsTriggers` (`store/postgres`).

**Cost.** After `ALTER ROLE` or `ALTER DATABASE`, old and new connections have different paths. The store reads the code again whenever work moves between them, until the old ones close.

**Attacked** by somebody else, only by reading, which showed no fault.
