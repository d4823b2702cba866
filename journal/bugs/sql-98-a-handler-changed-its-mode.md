# sql-98. A handler that changed its `sql_mode` could hide a write

**How it showed.** After `SET sql_mode = 'NO_BACKSLASH_ESCAPES'` in a handler or a step, `DO 'a\', noted(), 'b'` wrote to a MyISAM table, and an abort left the write behind. So did a routine that set the mode before an `EXECUTE IMMEDIATE`.

**Cause.** The store went on reading in the mode that the session had begun with ([sql-96](sql-96-code-was-read-in-the-wrong-mode.md)).

**Fix.** Once a handler or a routine names `sql_mode`, what it runs is judged in each of the four ways of quoting (`EveryMode`, in `store/internal/sqlwork/tokens.go`).

**Test.** `TestAnAbortUndoesAWriteByAHandlerThatChangesItsMode` (`store/mysql`).

**Cost.** Such SQL is scanned four times, and is refused if any reading is. So it must give `EXECUTE IMMEDIATE` its literal in single quotes.
