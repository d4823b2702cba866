# sql-1018. In MySQL, an aborted part kept its locks for as long as its procedure ran

**Fixed.** The outside search of the SQL stores found it. A row stayed locked for the 20 s of a `CALL`, although its part had been aborted after one.

**Cause.** The driver only closes its socket, and the server runs on. The patrol took a statement's age from the process list, whose clock MySQL starts again at each statement of a procedure.

**Fix.** The patrol also reads the age of the outermost statement, from `performance_schema.events_statements_current`. That covers a dead replica too, which a `KILL` after a failed rollback would not.
It costs one look-up for each busy session, twice a second. A server on which that table's timing has been turned off behaves as before.

**Test.** `TestAnAbortedPartDoesNotKeepItsLocksWhileItsProcedureRuns`.
