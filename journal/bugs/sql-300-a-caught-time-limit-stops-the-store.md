# sql-300. In the reservation store, a routine that catches the time limit and waits again stops all parts

**How it shows.** A trigger caught `query_canceled` and waited again for a row that another program held. No other part could be reserved until that row was let go. The store then went on at once, and lost nothing.

**Cause.** The server's limit fires only once, the batch has the store's lock, and since [sql-291](sql-291-a-late-batch-caught-a-cancel.md) the store sends no cancel. Undoing that would bring back a lost write, which is worse.

**Still open.** No fix has been tried. Ending the batch's session would be safe, since code cannot catch that, but behind a pooler the store does not know which session it is. An operator can do so with `pg_terminate_backend`.

**Test.** `TestCodeThatCatchesTheTimeLimitAndWaitsAgainStopsNoOtherPart` (`store/postgres/reserve`) is expected to fail.
