# record-6. The reservation store was thought to be late beside a long snapshot

**How it showed.** With hot rows and a snapshot of two minutes, calls of the store alone took [5.9 s at the p99](../reservation-log.md#a-long-snapshot). It had never been run in a cluster.

**Cause.** While a snapshot is kept, each update of a hot row passes all its versions since then. The 5.9 s were the wait of prepares that had no deadline, in a queue with no bound. A service has both, and its outcomes go first.

**Fix.** None was needed at the ages that were run. A cluster was offered 5,000 bookings a second on skewed rows, on three cores of a busy machine. The time is from the start of a part's prepare until its outcome was applied.

| age of the snapshot, s | commits a second | longest so far, s |
| --- | --: | --: |
| 0 to 30 | 2,840 | 1.4 |
| 90 to 120 | 770 | 2.7 |
| 270 to 300 | 300 | 3.7 |

Another run, of 150 s, had 2.2 s. Both had sql-4's fix, which keeps outcomes going when a batch of them runs out of time. The rate still falls, and the longest time was still rising. **A snapshot of over five minutes has not been run.**

**Test.** `go test ./store/postgres/reserve -run LongSnapshot -snapshot 5m`. It is skipped without the flag, since it takes minutes.

**Cost.** None.
