# sql-200. In PostgreSQL, an idle store said that it had no room if a connection was slow to open

**How it showed.** On a busy machine, five of the agent's tests failed as *busy* with their first statement. `Run` does not retry that. Nothing was applied.

**Cause.** The half second for which work waits for a free connection also covered opening a new one. MariaDB's store has no such timer.

**Fix.** The wait goes on while the pool is opening a connection (`store/postgres/work.go`).

**Test.** `TestWorkWaitsForAConnectionThatIsSlowToOpen` (`store/postgres`).

**Cost.** If the server accepts a connection and never answers, the call waits until its work is given up, and not for half a second.

Somebody else has tried to break the fix, by reading, and found no wrong answer and no lock that stays. One credential's first calls take their connections in turn (`sqlwork.Headroom`).
So while one waits for a slow connection, those behind it are still refused as *busy* after half a second, and a connection that never opens now keeps the turn for a whole lease. P3 allows that refusal.

A test by a third person began 200 works on a pool of eight whose connections took a second to open, with callers that gave up early. Each was answered within 1.1 s, and afterwards the pool had all its room.
