# mix-4. A shard's look for guards slows ordinary statements, and fails some

**Open.** All three came with the fix of [shard-2104](shard-2104-a-later-table-has-no-guard.md). None gives a wrong answer.

**A role that may not read `keelwright_claim`.** Until a first shard's first move, the statement that the libraries run before each ordinary use reads that table, and fails with "permission denied". The pool's own role has that grant. A role that it takes by `SET ROLE`, or another user's connection in Java, may not. Grant it `SELECT` there. We ran the statement by itself, and not through a library.

**A transaction that waits for itself.** An ordinary transaction in Go wrote to a table, and another connection then declared that as sharded. Its next statement waited for the guard, which waited for its lock. It failed after ten seconds.

**The cost.** These are µs for an ordinary `SELECT 1` in Go, from one run of 200 on three busy cores.

| | `832a2110` | before the first move | after it |
| --- | --: | --: | --: |
| PostgreSQL | 30 to 120 | 820 | 220 |
| MariaDB and MySQL | 60 to 80 | 3,200 | 1,900 to 3,300 |

**Test.** `TestARoleWithoutTheStoresTablesMayUseAFirstShardBeforeItsFirstMove` (`verify/e2e/shards`) has the first. The others have none.
