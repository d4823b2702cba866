# The embedded store: Pebble for everything, or a log in front of it

A participant's Prepare and Sync are on every client's critical path. At 150,000 bookings a second
the 16 participant processes share about 750,000 prepare and commit pairs a second, and the
hottest takes about 100,000.

## Options

- **A, Pebble for everything** (commit `51ba3c0`). A prepare reads the fence and writes a key. A
  commit is a batch that deletes that key and writes the fence, the row and the ledger entry.
  Sync is a sync of Pebble's log. Locks and a row cache are in memory, the same as in B.
- **B, a log and write-behind** (commit `2db2955`). Each step is one append to `internal/storage/wal`.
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

## Vetoes, registers, and a fence that need not fit in memory

**Problem.** Every vote of no now writes a veto, so a veto must be as cheap as a commit. And while one acceptor of three is down,
floors no longer rise. The whole fence was in memory, at about 60 bytes a part, and `Open` read all of it.

**Vetoes** are entries of the fence, with one byte to tell them from commits. **A register** is a field of its held part. It must
outlive an abort, which would have needed a third kind of state with its own pruning. Instead `Abort` vetoes a part that has a
register, which is what any later `Recover` would do.

**The fence.** We weighed three ways, and built only the last.

- A key in the tables for each part. A late call is then one read, but each commit writes a key, as in option A above.
- A mark for each series, below which epochs are on disk. One veto of an id from a far epoch could move the mark past every live epoch.
- A cache of whole epochs, each read from its chunks on first use, and dropped when it is the least recently used beyond about a
  million parts. A new epoch takes the same path and finds nothing, so there is no mark, and the rare path is exercised every two
  seconds. A commit adds to an epoch without reading it.

One store, 60,000 parts an epoch and no `Forget`, one run each:

| | `42e4503` | now |
| --- | --- | --- |
| live heap after 3 million commits, MiB | 174 | 65 |
| after 12 million, MiB | 678 | 65 |
| `Open` after those, ms | 1,850 | 43 |
| first late prepare in an old epoch, ms | under 0.01 | 9 to 11 |
| first prepare in a new epoch, µs | 1 to 9 | 6 to 34 |

**The commit path.** `BenchmarkBookings` at 100,000 a second, seven alternating runs of 8 s, on 32 cores with a load average near 90:

| | median CPU, µs a pair | range |
| --- | --- | --- |
| `42e4503` | 7.3 | 6.8 to 8.5 |
| now, with no roster | 7.6 | 7.0 to 8.4 |
| now, with a roster of 70 bytes | 8.4 | 7.7 to 9.0 |

So the roster costs about 0.8 µs a part, and the rest is within the noise. The waits were too noisy to compare. A roster nearly doubles
a part's bytes in the log, so we guessed that the cost was more frequent flushes. Doubling `flushBytes` gave a median of 8.2 against
8.5 in seven more runs each, which settles nothing, so it stays.

**Left.** Calls that range over more old epochs than fit would each read one, at 10 ms a time. And the tables grow by 18 bytes and the
service's name for each part, before compression, until floors rise again.

The code calls the census the row filter (`store/embedded/row_filter.go`).
