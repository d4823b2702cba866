# sql-241. In MariaDB, a change to the session hid a write that no abort undoes

**How it showed.** A write to a MyISAM table survived an abort ([sql-19](sql-19-tables-without-transactions.md)) after `SET NAMES gbk`, after `USE` in a handler or behind `SET STATEMENT`, and after `SET sql_mode` in a joined call.

**Cause.** The store read each statement in the character set and the database with which the connection began. Only for a handler did it notice a new mode.

**Fix.** `USE` is refused everywhere, and so is a change to a character set other than UTF-8 (`checkReading`, in `store/mysql/reach.go`). After a joined call sets the mode, the work's statements are read in every mode.

**Attacked** by somebody else, who found [sql-261](sql-261-a-variable-or-a-handler-hid-a-write.md). The string `'use'` in a routine with an `EXECUTE` was refused too, so the scanner now guesses at MariaDB's strings only where the code builds a text. The usual forms of `SET NAMES`, and a character set in the data source name, still work. `USE` of the same database is refused like any other.

**Test.** `TestAnAbortUndoesAWriteAfterAChangeToTheSession` (`store/mysql`).

**Cost.** A handler must qualify the names of another database's tables. Another character set must be in the data source name.
