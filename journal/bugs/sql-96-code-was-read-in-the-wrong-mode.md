# sql-96. MariaDB's code was read without its `sql_mode`

**How it showed.** With `ANSI_QUOTES`, `EXECUTE IMMEDIATE "a v"` ran a variable, and an abort left its write to a MyISAM table behind. [sql-65](sql-65-a-quoted-variable-passed-for-a-literal.md) had caught only names of one word. So did a backslash in a literal within a literal, under `NO_BACKSLASH_ESCAPES`.

**Cause.** The store had one scanner for every mode, and guessed. A routine or a trigger also keeps the mode that it was made in.

**Fix.** A statement is scanned in the mode of the store's connections, and a routine or a trigger in its own (`MariaDBIn`, in `store/internal/sqlwork/tokens.go`).

**Test.** The cases "two words", "quoted parameter" and "twice no escapes" of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** None.
