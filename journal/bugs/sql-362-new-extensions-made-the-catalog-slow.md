# sql-362. In PostgreSQL, joined calls timed out after many extensions were installed

**How it showed.** Found from a lead of a tester of other fixes, on real processes. After 46 extensions were installed at once, every joined transaction aborted until the catalog was analyzed, about a minute later. Nothing was applied wrongly.

**Cause.** The planner still expected one extension, and chose nested loops for the query that reads the routines. The store turned those off only for a later query.

**Fix.** They are off for the whole reading (`readRoutines`, in `store/postgres/admit.go`). On a busy machine, the query went from 14 s to 27 ms.

**Test.** `TestNewExtensionsDoNotMakeTheCatalogSlowToRead` (`store/postgres`).

**Cost.** None.

**Attacked** by a tester. After 46 extensions, the first joined call took about 0.1 s.
