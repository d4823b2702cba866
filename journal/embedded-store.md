# The embedded store: Pebble for everything, or a log in front of it

A participant's Prepare and Sync are on every client's critical path. At 150,000 bookings a second
the 16 participant processes share about 750,000 prepare and commit pairs a second, and the
hottest takes about 100,000.

## Options

- **A, Pebble for everything** (commit `51ba3c0`). A prepare reads the fence and writes a key. A
  commit is a batch that deletes that key and writes the fence, the row and the ledger entry.
  Sync is a sync of Pebble's log. Locks and a row cache are in memory, the same as in B.
- **B, a log and write-behind** (commit `2db2955`). Each step is one append to `internal/wal`.
  Held parts and the fence are in memory. Every 100 ms the net changes go to Pebble, which has no
  log of its own: a hot row once, fence and ledger as chunks, and most held parts never.
- **C, B with a census** (commit `9c2f764`): a Bloom filter of the rows that exist. In a profile of
  B a third of the CPU went on Pebble reads for rows that were not in the cache.

## Measurements

`go test -bench Bookings -cpu 4 ./store/embedded`, as it is in `9c2f764`, for 5 s at the lowest rate
and 10 s at the others. It is an open loop on one goroutine, with real syncs, over 25 services of a
million Zipf keys. The wait includes `time.Sleep`'s lateness, up to about a millisecond, and the CPU
includes the driver's. Two runs each, on a 32-core machine that was doing other work.

| pairs a second | | CPU, µs a pair | wait p99, ms | wait p99.9, ms |
| --- | --- | --- | --- | --- |
| 10,000 | A | 50.7, 51.2 | 3.2, 7.0 | 7.9, 14.6 |
| | B | 27.1, 25.3 | 1.8, 1.5 | 3.7, 8.3 |
| | C | 21.9, 20.4 | 1.4, 1.4 | 1.7, 1.6 |
| 30,000 | A | 28.0, 25.4 | 3.0, 2.3 | 8.4, 4.8 |
| | B | 12.9, 11.9 | 1.9, 2.0 | 4.9, 5.4 |
| | C | 10.4, 9.3 | 1.6, 1.5 | 14.1, 3.8 |
| 100,000 | A | 19.6, 18.3 | fell 3 to 4 s behind | |
| | B | 9.2, 8.0 | 5.3, 2.6 | 12.2, 4.5 |
| | C | 7.6, 6.5 | 5.8, 2.1 | 12.2, 6.5 |

**C is kept**: about 2.5 times cheaper than A, and it holds the rate that A does not. The tails are
too noisy to rank B against C.

## Wrong guesses, and what is left

- Pebble's own Bloom filters were expected to make the first use of a key cheap. They spare the
  disk, but not the search of the memtable and the iterator for each file. Hence the census.
- Background writes were the suspect for the tail. At 100,000 a second, p99.9 was 4.8 ms on disk
  and 5.9 ms on tmpfs, but 2.6 ms on disk with `GOGC=off` (one run each). So it is more likely the
  collector: a pair allocates about 650 bytes, in six objects.
- Restart after `kill -9` took 0.82 s in B, with 2.58 million parts in the fence and 5.4 MB of log
  to replay; loading the fence was half of it. That store had a live heap of 159 MB.
- The 20 ms in `policy.go` is reasoned, not measured. The number of waiters [was measured](lock-policy.md).

## An idle store

A machine may run a thousand services, most of them idle. One process with a new store, for 10 s of each kind of use,
one run before and one after:

| | CPU before | after | context switches before | after |
| --- | --- | --- | --- | --- |
| nothing | 0.43% | 0.003% | 1,104 | 7 |
| two `Forget`s a second | 0.44% | 0.12% | 1,181 | 279 |
| five transactions a second | 0.74% | 0.54% | 1,958 | 1,316 |

- **Two tickers** woke it ten times a second each: ours, and that of Pebble's compaction scheduler. Now the first record
  after a checkpoint sets a timer, and the scheduler has no ticker.
- **Prewriting followed the count of syncs, not their rate.** An idle participant syncs a `Forget` every two seconds, so
  its log went on to segments of 1, 4 and 8 MiB like a busy one's. Now a segment is outgrown only if it would last less
  than about three seconds, and an idle log keeps to recycled segments of 256 KiB.
- **The log was trimmed after 8 MiB of records,** but a `Forget` is 13 bytes in a block of 4 KiB. Now the tables are also
  flushed after 600 checkpoints.
- **Opening was not the problem,** and is unchanged: about 300 KiB written, 10 ms of CPU and 4 MB resident. Pebble's
  cache and memtables grow with use. 200 processes opened new stores together in 0.56 s.

`BenchmarkBookings` at 10,000 a second shows no difference beyond its noise on a busy machine: over five runs each the
median wait was 0.76 to 1.01 ms before, and 0.82 to 0.95 ms after.
