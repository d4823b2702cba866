# record-6. The reservation store is late beside a very long snapshot

**Open.** P4 held for twelve minutes, but nothing bounds the slowing.

**How it showed.** With hot rows and a snapshot of two minutes, calls of the store alone took [5.9 s at the p99](../reservation-log.md#a-long-snapshot). Those had no deadline, and a service's do.
So a cluster was offered 5,000 bookings a second on skewed rows, on three cores of a busy machine. The time is from the start of a part's prepare until its outcome was applied.

| age of the snapshot, minutes | commits a second | longest so far, s |
| --- | --: | --: |
| 0.5 | 2,690 | 1.5 |
| 2 | 660 | 2.4 |
| 8 | 170 | 3.8 |
| 12 | 90 | 4.2 |

An earlier run had 3.7 s at five minutes. No longer one has been made. With 1.5 million versions of the hottest row made beforehand, in place of waiting, a part took 6.5 s. With 400,000 it took 3.7 s.

**Cause.** While a snapshot is kept, each use of a hot row passes all its versions since then.

**What is left to try.** Batches of fewer than 32 calls on such a server, and refusing new parts while outcomes are late. That would only put it off: in the end one outcome takes five seconds by itself, and the store cannot end another session's snapshot.

**Tests.** `TestLocksAreReleasedInTimeThoughARowHasManyVersions` (`store/postgres/reserve`) is expected to fail. The real run is `go test ./store/postgres/reserve -timeout 20m -run LongSnapshot -snapshot 12m`.
