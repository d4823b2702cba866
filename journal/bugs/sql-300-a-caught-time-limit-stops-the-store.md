# sql-300. In the reservation store, a routine that catches the time limit and waits again stops all parts

Found by a reviewer who attacked the fix of [sql-291](sql-291-a-late-batch-caught-a-cancel.md).

**How it showed.** A trigger caught `query_canceled` and waited again for a row that another program held. No other part could be reserved until that row was let go. The store then went on at once, and lost nothing.

**Cause.** The server's limit fires only once, the batch has the store's lock, and since [sql-291](sql-291-a-late-batch-caught-a-cancel.md) the store sends no cancel. Undoing that would bring back a lost write, which is worse.

**Fix.** The store ends the batch's session, which code cannot catch (`store/postgres/reserve/overdue.go`). It finds it by the store's lock, so a pooler does not hide it, and each batch's statement says what its limit is.
The sender looks a quarter of a second after that limit, and so does any replica whose own batch runs out of time. The outcome is then tried alone, like any that is slow.

It ends only a session of its own user that waits for a lock or sleeps, and needs `track_activities`, which is on by default. Code that catches the limit and then computes for ever still needs an operator's `pg_terminate_backend`.

**Test.** `TestCodeThatCatchesTheTimeLimitAndWaitsAgainStopsNoOtherPart` (`store/postgres/reserve`), also with a replica that is gone.

**Cost.** One more statement after a batch that ran out of time, and one more connection while an answer is late.

**Attacked** by a tester, in 28 runs with kills and pauses. No write was lost or doubled. Other parts waited at most 3.4 s with one replica, and on a busy machine 7.2 s with two, even if nothing was caught. That is a slow outcome, as in part-43.
