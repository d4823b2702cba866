# sql-3101. Plain load on a unique index stops MariaDB's standbys, and with them the service

**Open.** The attack on the fix of [sql-8](sql-8-held-parts-stop-a-standby.md) found it. It is that fix's price: commits used to be confirmed that no standby could apply.

**How it showed.** Eight clients deleted and inserted rows of a table with a second unique index, beside a reader of ten seconds. Within five seconds both standbys waited for a held part's lock, and nothing committed again. Callers were told only that they had timed out.

**Cause.** MariaDB's standby stops as sql-8 says, and all replay the same log. That page has what was considered against it. The service goes on once a standby is rebuilt, or semi-synchronous replication is turned off.

**Test.** `TestNeighboursInAUniqueIndexDoNotStopTheService` (`store/mysql`), which is marked as a known bug.
