# report-9. A slot of wide rows moved in quadratic time

**Partly open.** The time is now linear, but such a slot can still be closed for longer than a call waits. No marked test shows that yet. No data was lost.

**How it showed.** In PostgreSQL, a slot with 100 rows of 200 KB was closed for 31 and 49 s, and its other customer's calls failed.

**Cause.** Each page read up to 501 rows and kept the one that fitted. To sort them, the server also made the data of every later row.

**Fix.** The cursor says how many rows the next page should read, which is a few more than the last had room for. When that is few, PostgreSQL finds the last key first, and makes only those rows' data.
That needs a function that it can inline, as the example's is. A cursor that stays open was rejected, since each page is a transaction of its own, at any replica.

| rows of 200 KB | closed before, in s | closed now, in s |
| --: | --: | --: |
| 100 | 31 and 49 | 7.9 |
| 200 | not run | 14.2 |

Each is one run on three cores of a busy machine. Of a row's 70 ms, reading takes 10 and writing 13. The rest is its page's fourteen steps and its commit.
So such a slot is still closed for longer than a call waits. To copy it while it is open would end that, and was not tried.

**Tests.** `TestPagesHaveEachRowOnceAndReadItOnlyAFewTimes` (`store/internal/sqlwork`) and `TestAMoveOfWideRowsMakesEachOnlyAFewTimes` (`verify/e2e/shards`).
