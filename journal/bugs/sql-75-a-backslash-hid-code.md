# sql-75. A string that ended in a backslash hid the code after it

**How it showed.** A procedure with `REPLACE(path, '\\', '/')` went on to write to a MyISAM table, and an abort left the write behind ([sql-19](sql-19-tables-without-transactions.md)). So did a statement with `'a\'` under `NO_BACKSLASH_ESCAPES`.

**Cause.** MariaDB's `information_schema` shows `'\\'` in a routine or a trigger as `'\'`. The store took that quote for an escaped one, and so read code as strings. It did not know of the mode at all.

**Fix.** In such text, backslashes before a quote are doubled before it is scanned (`escapeBackslashes`, in `store/mysql/reach.go`).

**Test.** The cases "after a backslash" and "no escapes" of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** None. The mode is read from the store's own connections.
