# open-33. A SQL service's first move holds up its other work

**Open.** It is fixed for a dump in PostgreSQL. [The search of four fixes](../search-of-four-fixes.md) found it.

**How it showed.** Work waited, or was aborted, for up to six seconds in each attempt.

**Cause.** The first move alters the fence table and adds triggers. Each change waits for older transactions, and new ones wait behind it.

**Fix.** PostgreSQL's store first watches `pg_locks` until those who have the fence have ended, and only then asks for its lock.

**What is left.** MariaDB shows such locks only with `performance_schema`, and nothing has been tried there or in MySQL. In any database, work still waits behind a trigger that is being added while a long transaction writes to its table.

**Test.** `TestAFirstMoveThatWaitsForADumpHoldsUpNoOtherWork` (`verify/e2e/shards`), whose case of MariaDB is marked as a known bug.
