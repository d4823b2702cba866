# sql-40. At MariaDB's default level, work that read before it wrote kept deadlocking

**How it showed.** Six clients each looked for a new key and then inserted it, and 546 of 842 transactions failed after all their tries.

**Cause.** Since [record-2](record-2-settings-in-go.md) such work is SERIALIZABLE. Each try has a shared lock on the gap in which the others insert, and each retry takes it again.

**Fix.** A kind of work, known by its first statement, takes turns for five seconds once one in twenty ends in a deadlock (`store/mysql/turns.go`). The turn is a named lock that all replicas share, and ends at the vote. Work that has waited half a second goes on without it. The isolation is as it was.

**Test.** `TestWorkThatReadsBeforeItWritesCommitsAtTheDefaultLevel` (`store/mysql`). Without turns 57 and 78 of its 320 transactions failed, and with them none in three runs.

**Cost.** While it takes turns, such work runs one at a time in its database. If transactions call two such services in opposite orders, each waits out the half second: eight clients committed 5 a second and 4 of 36 failed, where without turns they committed 8 a second and 397 of 443 failed. READ COMMITTED avoids all that.

**Tried.** To lower the level for a plain read. `SET STATEMENT` does not take the level, and nothing else changes it within a transaction.
