# sql-32. A rule that swallows deletes left an aborted claim's row

**How it showed.** `Abort` returned nil, and the key stayed taken.

**Cause.** Nothing checked that the delete had happened.

**Fix.** An abort fails, and says why, if the row is still there. If the table has a rule, a policy or a trigger before deletes, the delete is tried before the vote.

**Tests.** `TestAClaimThatCouldNotBeDeletedGetsNoVote` (`store/postgres/reserve`).

**Cost.** One more lookup for an abort. On such a table, triggers for deletes also run before each vote, and are rolled back.
