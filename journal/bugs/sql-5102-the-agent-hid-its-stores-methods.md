# sql-5102. A split stopped a neighbour that was behind an agent

**Fixed.** The check of the fixes of databases found it. The fix of ops-2005 had left the agent out.

**How it showed.** A service behind an agent shared a database with another. After that one's first move, each of its parts aborted for good.

**Cause.** The agent wraps its store, and did not pass on `SpareNeighbour`. Nor did it pass on `CheckFit`, so `status` did not show that a MariaDB or MySQL store behind an agent took no work.

**Fix.** It passes both on.

**Test.** `TestTheAgentsStoreHidesNothingOfItsRecords` (`internal/agent/stream`).
