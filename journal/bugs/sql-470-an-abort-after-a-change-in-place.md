# sql-470. An abort undoes a claim or a take that the application has replaced in the same table

**Fixed.**

**How it showed.** While a `Claim` was held, its table was truncated and the key inserted again. The abort deleted the new row.
While a `Take` of 3 was held, `ALTER free TYPE int USING 10` reset the counter, and the abort made it 13.

**Cause.** An abort found its row by the table's OID and the key, and neither had changed.

**Fix.** While a part has claimed a row or taken from it, a guard lets nobody else delete it, truncate it or change its key. That covers other parts' statements and triggers, and a writer who has set `keelwright.adjusting`.
The guard compares keys with those in the log, so it needs no hash, and covers the parts of `28b0bb78`. Nothing is reserved in a table that lacks the guard.
No trigger runs for a `DROP`, an `ALTER` that rewrites a column, or a write to a detached partition. Nor does [one that is disabled](../search-of-the-faster-stores.md). So each use has an origin which those change, and an abort that finds another origin changes nothing.

| option | verdict |
| --- | --- |
| Lock the key's hash, and guard inserts | Our first fix. It missed writes inside a batch, keys with no hash and the earlier release's claims. It also let a claim commit with no row, and cost each claim a lock. |
| Save the row's `xmin`, or the table's file alone | A harmless update changes the first, and `VACUUM FULL` the second, so innocent parts would stay held. |
| Refuse every `DELETE` | It would stop programs that free what was claimed long ago. |
| A foreign key to the held row | It costs a row for each use, `TRUNCATE CASCADE` passes it, and the earlier release would not write it. |

**Cost.** Each row that the application deletes is compared with all the held parts. That took 27 µs with none, and 460 µs with 200. A harmless change from `int` to `bigint` looks like any other rewrite, so a part that is held across it and aborts waits for an operator.

**During an upgrade.** The guard at first let the batches of `28b0bb78` through, since nothing told their abort's `DELETE` from another. So their `Custom` statements and triggers could replace a held row.
It now has no such exception. That alone would keep an old replica from aborting a claim, from `Migrate` until a new replica ran. So `Migrate` and `Open` add one statement to the old routines, by which a step says whose it is.
An old replica then aborts claims one at a time. Routines that it makes afterwards, or that another role owns, are not amended, and the guard refuses their aborts of claims.
We did not tell the old `DELETE` by the server's call stack, whose text is translated, nor refuse the old batches altogether, which would stop a service between `Migrate` and its first new replica.
The old release's parts have no origin, and its aborts read none, so they do not notice a change of schema. `verify/e2e/upgrade` tests the guard with the old build itself.

**Tests.** `pin_test.go` in `store/postgres/reserve`, and `TestAnAbortAddsNothingToAColumnThatWasRewritten`.
