# mix-4. A shard's look for guards slows ordinary statements, and fails some

**Partly open.** All three came with the fix of [shard-2104](shard-2104-a-later-table-has-no-guard.md). None gives a wrong answer.

**A role that may not read `keelwright_claim`.** Until a first shard's first move, the statement that the libraries run before each ordinary use reads that table, and it failed with "permission denied". It now reads it again as the role that logged in, and then puts the session's role back. That fixes a role taken by `SET ROLE`, since the pool's own has the grant. **Still open** for another login, such as another user's connection in Java. Grant it `SELECT` there.

**A transaction that waits for itself. Still open.** An ordinary transaction in Go wrote to a table, and another connection then declared that as sharded. Its next statement waited for the guard, which waited for its lock. It failed after ten seconds.

**The cost. Smaller in two cases.** In Go, a read-only transaction makes no look while it runs only single queries, since the server refuses any write. Until a slot has left, MariaDB and MySQL read the slots and not the catalog. **Still open** for any other statement after the first move.

These are µs for an ordinary `SELECT 1` in Go: the range of the medians of three alternate runs, of 300 each, on six busy cores. At `832a2110` one took 30 to 120.

| | PostgreSQL | MariaDB | MySQL |
| --- | --: | --: | --: |
| before the first move, as it was | 440 to 670 | 2,020 to 2,270 | 1,680 to 2,170 |
| now | 450 to 650 | 520 to 670 | 710 to 990 |
| after it, as it was | 250 to 330 | 1,230 to 1,420 | 840 to 1,100 |
| now, by the same code | 250 to 320 | 1,060 to 2,010 | 1,080 to 1,120 |
| after it, with a read-only transaction around it, as it was | 630 to 840 | 2,690 to 4,600 | 1,940 to 2,720 |
| now | 170 to 220 | 190 to 240 | 190 to 280 |

In MariaDB and MySQL, concurrent statements now share one look, which begins after they have all asked. Its query is prepared, and a missing outbox is found without the catalog. By themselves, on MySQL, the queries fell from 337 and 269 µs to 212 and 50. The table was not measured again.

| option | why not |
| --- | --- |
| No look before any `SELECT`. | It can call a function that writes, even through a view. The survey may be older than the migration that made both. |
| Let a role that may not read the slots pass, if no guard was ever added. | A shard's first table, or a restored shard, would be unguarded for it. |
| A function that reads the slots with its owner's rights. | It would serve any login, but is a new object in every shard's schema. Not tried. |

**Tests.** In `verify/e2e/shards/new_table_test.go`: the two that begin with `TestARoleWithoutTheStoresTables`, `TestOnlyTheQueriesOfAReadOnlyTransactionNeedNoGuard` and `TestATableThatIsNewAtAFirstShardTakesNoRowOfASlotThatHasLeft`. What is still open has none.

No marked test shows what is open yet.
