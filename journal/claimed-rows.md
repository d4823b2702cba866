# Keeping others off a row that is only claimed

**Problem.** A `Claim` inserts its row before the vote, and its abort deletes it. Whatever others had built on the row went with it, or stopped the abort: [sql-1011](bugs/sql-1011-a-commit-vanished-with-a-claim.md), [sql-1012](bugs/sql-1012-an-abort-deleted-committed-rows.md) and [outside-1003](bugs/outside-1003-a-period-within-a-claim.md).

**Until its outcome, nobody else may change the row or refer to it.** The row's own guard refuses every update. Nothing on a parent runs when a child refers to it, so references needed more.

| option | verdict |
| --- | --- |
| Have the abort wait while there are children | Nothing is lost, but the part stays held until somebody deletes a committed row. |
| Refuse a `Unique` that any foreign key leads to | Safe, but an order could have no lines. |
| A trigger for each key, written at `Open` | It goes out of date when a column is renamed or a key is added. |
| **A trigger on each table that refers, which reads its keys from the catalog** | Chosen (`referrers.sql`). |

Four things were not as they first seemed.

- A deferred key can find a parent that was claimed after the child was written. Such a table gets a second trigger, which waits for the commit.
- At `REPEATABLE READ` the server looks for a partitioned parent outside the snapshot, and the log in the snapshot knows nothing of it. The guard refuses a parent that the snapshot does not show.
- Row security can hide the claimed row from the guard. It then compares only the claim's key.
- At first, a foreign key that was newer than `Open` stopped every claim until `Migrate` ran. That made an ordinary migration an outage, so a batch now makes the trigger if its role may.

The store's own inserts skip the trigger and are checked together, since the trigger reads the held parts once for each row.

**Cost.** This is the server's CPU in µs a part, from `BenchmarkParts` with 256 callers. The builds ran in turn on a busy machine, three times. The later one has the store's other fixes too. No table here refers to a claim, so the new trigger's own cost has not been measured.

| a part has | `9d016a19` | `36ba51e1` |
| --- | --- | --- |
| a take and an insert | 71, 93, 87 | 89, 77, 85 |
| a take and a claim | 95, 108, 119 | 141, 137, 152 |
| a `Custom` | 211, 184, 185 | 238, 230, 237 |

**What is left.** A table has no guard between the making of its key and the next claim or `Migrate`, so that change of schema needs a pause like any other.
