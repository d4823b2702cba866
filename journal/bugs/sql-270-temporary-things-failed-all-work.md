# sql-270. In PostgreSQL, others' temporary functions and tables could fail joined work on every try

**How it showed.** In an attack on [sql-172](sql-172-new-code-loses-a-setting.md)'s fix. Another session kept making a temporary function, or made 150 temporary tables at once. Joined work that used none of them got a conflict, also on a connection that had run it before.

**Cause.** Two things left the traces of a routine that has come and gone. One was the store's own reading of the routines, after any change. The other was a session's dropping all of its caches, which it does when it falls behind a burst of changes in any database of the server.

**Fix** (`store/postgres/fleeting.go`). Reads are counted from after the store's own. A session that has forgotten a schema's name too has dropped everything, and that does not count.

**Tried.** To leave out temporary schemas, or those that the work cannot reach: the traces do not say which routine changed.

**Test.** `TestWorkCommitsBesideEndlessTemporaryFunctionsAndTables` (`store/postgres`). It has `ANALYZE` too, which did no harm.

**Cost.** One more round trip after the store has read the routines. A routine that comes and goes is missed during such a burst, or if it is made while the store reads; see sql-172.

**Attacked** by somebody else, with a routine that comes and goes in a burst. That gave [sql-290](sql-290-a-burst-hid-a-routine.md), which narrows this fix.
