# ops-40. In PostgreSQL, the store touched a connection that had gone back to the pool

**How it showed.** The race detector failed the agent's tests once, on a busy machine. No answer was wrong.

**Cause.** If the driver calls a connection bad, `database/sql` gives it back to the pool at once, which closes it in the background. After each statement of a work, the store asked that connection whether it was closed, and could close it too.

**Fix.** It does both through `database/sql`, which refuses once the connection has gone (`lent`, in `store/postgres/work.go`). The other callers hold the connection throughout, and MariaDB's store has no such code.

**Test.** `TestAConnectionThatHasGoneBackToThePoolIsLeftAlone` (`store/postgres`). Without the fix, the race detector failed it ten times of ten.

**Cost.** None.

**Attacked** by somebody else, on reading and by running its test again. Nothing was found.

A tester then ended the contexts of about 5,500 joined statements at random moments, on real processes with the race detector. There was no race or partial commit.
