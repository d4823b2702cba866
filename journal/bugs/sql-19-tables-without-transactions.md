# sql-19. A write to a MyISAM table survives an abort

**Partly open.**

**How it showed.** `Open` refused a database with such a table, but not one that was made while the service ran.

**Cause.** The tables were looked at once.

**Fix.** The store looks every two seconds, and votes no while there is one. The error gives the statement that converts it. Before a statement that writes to a table by its database's name, the store asks for that table's engine.

**Tests.** `TestATableThatIsMadeLaterIsRefusedToo` and `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** Each replica reads the database's catalog every two seconds.

**Still open.** A table in another database that is written by a routine or a trigger, through a view, or as a later table of a join; and the first two seconds. The subtest "MyISAM in a procedure" shows it. The write is permanent once it has run, and MariaDB has no setting that forbids it but the user's privileges. The server would show it before the vote, by a warning on `ROLLBACK TO SAVEPOINT`. But to vote no then would split every such transaction, and not only those that abort. The store logs `ErrNotUndone` when one does.
