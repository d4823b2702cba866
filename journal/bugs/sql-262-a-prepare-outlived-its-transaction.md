# sql-262. In MariaDB, a statement that an earlier transaction had prepared was run unread

**How it showed.** One transaction ran `PREPARE noting FROM 'INSERT …'`. The table was then made MyISAM. A later transaction ran `EXECUTE noting`, and its write survived the abort ([sql-19](sql-19-tables-without-transactions.md)).

**Cause.** The store reads and locks what a `PREPARE` uses, but the statement stayed with the connection after those locks had gone.

**Fix.** A connection that has run `PREPARE` is not used again (`sessionState`, in `store/mysql/sessions.go`).

**Attacked** by somebody else, with 100 parts that ran `PREPARE`, directly or in a procedure, and were held four at a time. Each committed or aborted as told, no statement outlived a failed handler, and no connection or transaction leaked.

**Test.** `TestAnAbortUndoesAWriteThatAnEarlierTransactionPrepared` (`store/mysql`).

**Cost.** Each transaction that runs SQL's `PREPARE` costs a new connection, as one that sets a user variable does. `EXECUTE IMMEDIATE` and the driver's prepared statements do not.
