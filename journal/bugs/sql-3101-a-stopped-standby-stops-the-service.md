# sql-3101. Plain load on a unique index stops MariaDB's standbys, and with them the service

**Open.** The attack on the fix of [sql-8](sql-8-held-parts-stop-a-standby.md) found it. It is that fix's price: commits used to be confirmed that no standby could apply.

**How it showed.** Eight clients deleted and inserted rows of a table with a second unique index, beside a reader of ten seconds. Within five seconds both standbys waited for a held part's lock, and nothing committed again. Callers were told only that they had timed out.

**Cause.** MariaDB's standby stops as sql-8 says, and all replay the same log. That page has what was considered against it. The service goes on once a standby is rebuilt, or semi-synchronous replication is turned off.

**Tried.** Three settings of the standby, which `Open` could have required: READ COMMITTED, `unique_checks = 0`, and four parallel appliers in the aggressive mode. It stopped under each.
The store could commit the held part on the standby itself, but that takes the right to write there, and the standby would then stop at the same commit in its log.

**Why the service stops too.** A vote that no standby can apply is lost in a failover, which was sql-8.

**Test.** `TestNeighboursInAUniqueIndexDoNotStopTheService` (`store/mysql`), which is marked as a known bug.
