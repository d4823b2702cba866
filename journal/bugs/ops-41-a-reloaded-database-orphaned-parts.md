# ops-41. In PostgreSQL, a database that was dumped and loaded under a running service lost its parts at the next crash

**How it showed.** A tester of the operator's procedures found it, on real processes. A database was moved with `pg_dump`, with nothing held and nothing lost, and the service reconnected.
When it was later killed, 6 of 365 told commits were never applied, and kept their locks. Nothing was logged.

**Cause.** A prepared transaction's name has the object ids of the database and the fence, which the store read once. A dump changes them, and keeps the store's identity. The next process looked only for the new names.

**Fix.** Each new connection reads them again, and is refused if they have changed (`hasMoved`, in `store/postgres/identity.go`). `Identity` does so too, for tables that are made again under open connections.
The store finishes what it holds under the old names, and the service then stops with `ErrWrongStore`, which says to start it again. The other stores do not name parts by object ids.

**Test.** `TestAStoreWhoseTablesWereLoadedAgainLeavesNoPartBehind` (`store/postgres`).

**Cost.** A round trip for each new connection, and one every five seconds. A service must be restarted after such a move.
Each vote checks one object id.

**Attacked** by a tester, on PostgreSQL 15 and 18. Renaming, and dropping and loading, held. But `pg_dump --clean` under open connections still lost 4 of 664 commits, if the service was killed before `Identity` had noticed.
So each vote now fails if the fence that it has written is not the one that it would be named after (`requireFence`).

Another tester then lost none of 1,896 commits in that case.
