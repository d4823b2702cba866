# sql-16. Maintenance and a held part waited for each other

**How it showed.** `VACUUM FULL` or `OPTIMIZE TABLE` waited for a dead replica's part, and the successor waited behind it to read the fence.

**Cause.** `Commit` and `Abort` began with an inspection. The review that would find the part waited in `Forget`.

**Fix.** If an inspection takes a second, the part is ended by its name in the server's own list (`askOrEnd`, in `store/internal/sqlstore/answers.go`). `Forget` fails at once while maintenance has one of the tables, so the next review lists the part. `Recover` likewise finds a held part without the fence (`findHeld`). For that, MariaDB keeps a part's roster and name in two tables, and reads whichever is free (`store/mysql/maintenance.go`). Two sessions can take both, so another connection also commits a copy before the part is prepared. No held part has written that table, so its maintenance waits for nobody. PostgreSQL keeps a copy of the store's identity outside the floors. MariaDB's reading of the catalog skips a locked table, so a replica can start meanwhile.

**Tests.** `TestAPartIsFinishedWhileMaintenanceWaitsForIt` and `TestAPartIsRecoveredWhileMaintenanceWaitsForIt` (both stores), and `TestWorkIsFinishedWhileTwoSessionsOptimize` and `TestAPartIsRecoveredWhileTwoSessionsOptimize` (`store/mysql`).

**Cost.** One more round trip in each `Forget`. In MariaDB, a new column in each of two tables, and one more row for each part that is submitted whole.

The copy costs a table, up to eight connections, and a flush and a wait for any standby before each vote. These are the least and the most of three runs of `BenchmarkParts`, on a very busy machine:

| ms for each part | before | after |
| --- | --- | --- |
| one caller | 8.8 to 12.2 | 10.1 to 12.8 |
| 16 callers | 2.0 to 2.5 | 1.8 to 2.2 |
| one caller, with a standby | 35 to 46 | 56 to 67 |
| 16 callers, with a standby | 8.5 to 11 | 13 to 34 |

They are from a first form, which always waited for the copy's answer. While the standby was cut off, that form never prepared the part, and `TestALateAnswerFromTheOldPrimaryIsNotAVote` hung. Now a vote that has had no answer for 25 ms looks for the committed row, and goes on if it is there. That test is unchanged.

**Attacked** by somebody else, who found [sql-212](sql-212-a-read-only-primary-kept-its-connections.md), and on reading no way to lose a commit. The vote still rests on `XA PREPARE` and the inspection after it, and the server's own list still says what is held. A missing copy only makes a reader wait. The copies have a pool of their own, every wait for one is bounded, and each review prunes them. A statement that holds `keelwright_copy` while it waits for a part's table, as `LOCK TABLES` may, can make that part vote no.

Another attack ran about 1,000 parts through two replicas, on one server with no standby. Meanwhile all three tables were optimized, connections and queries were killed, those that wrote a copy first, and `read_only` went on and off.
Every part that voted prepared was recovered with its roster, none was prepared after a veto, and the 646 commits were each applied once.
