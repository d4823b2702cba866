# sql-114. A change of the server's `sql_mode` could hide a write

**How it showed.** After `SET GLOBAL sql_mode = 'NO_BACKSLASH_ESCAPES'`, `DO 'a\', noted(), 'b'` on a new connection wrote to a MyISAM table, and an abort left the write behind.

**Cause.** The store read every statement in the mode of the connection that had read the catalog ([sql-96](sql-96-code-was-read-in-the-wrong-mode.md)). Each connection keeps the mode that it began with.

**Fix.** A statement is read in each way of quoting that any of the store's connections began with (`modes`, in `store/mysql/sessions.go`).

**Test.** `TestAnAbortUndoesAWriteAfterTheServersModeHasChanged` (`store/mysql`).

**Cost.** One more round trip for each new connection. After such a change, and until the service restarts, SQL is refused if either reading is.
