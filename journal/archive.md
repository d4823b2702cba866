# The archive of closed lists

**Problem.** An hour at peak is about 2 GB of random digests, in lists of about 32 KB. They must cost at most twice that
on disk, no memory that grows with retention, and no delay to the log's syncs. A bad disk must be an error, not an exit.

## Layout

`BenchmarkRetention` writes three interleaved series for two windows of 2 GB, flat out, and drops the first as it goes.
One run each, on tmpfs:

| Pebble with | written / put | disk / retained | open | peak RSS |
| --- | --- | --- | --- | --- |
| value separation (commit 41e8509) | 1.03 | 1.02 | 160 ms | 44 MB |
| **plain 2 MB tables** | 2.27 | 1.01 | 50 ms | 59 MB |
| plain tables, split at each series | 1.29 | 1.75 | 190 ms | 66 MB |

Value separation was the obvious fit and lost anyway. In Pebble 2.1.7 it panicked twice under our tests: in the flush
goroutine when finishing a blob file failed, and in `Get` when a blob file was harmed (`go test ./internal/storage/archive` at
that commit shows the second). Splitting by series left too little of the disk budget.

Running flat out flatters plain tables. With a pause after each 1 MB flush they wrote 4.3 bytes for each byte put,
and [at a server's pace far more](#hours-at-a-servers-pace), until that was mended. At ten times the peak's pace, a log on the same disk synced with a p99 of 0.29 ms against
0.28 ms alone, and a p99.9 of 0.76 ms against 0.42 ms.

We expected dropping everything to free nearly everything. It left 6.3, 6.4 and 3.7 MB of archives that held 10, 39 and
147 MB. That is a fixed slack of a few tables, and the test was changed to allow six.

That hid a cost. A table that has one live list keeps all its dropped ones, so an archive that retained 9.8 MB took 16.3, where the test as first
written allowed 14.7. The test has its first limits again, and the archive now meets them: tables are 256 KB in the first level and double in each level
below, up to 2 MB. A small archive has few levels, and so little slack, while most of a large one is still in 2 MB tables.

| tables | MB on disk for 9.8 retained | MB left after dropping all | MB written for 140 put |
| --- | --: | --: | --: |
| 2 MB | 12.0 and 16.3 | 7.6 and 13.0 | 714 |
| 2 MB, compacting after two flushes and not four | 9.9 and 16.3 | 0 and 6.4 | 1,071 |
| 512 KB | 11.5 | 3.7 and 4.0 | not noted |
| **256 KB, doubling** | under 14.7 in 75 runs | under 3.3 in 75 runs | 655 |

`BenchmarkRetention` went from 2.59 bytes written for each byte put to 2.38, from 1.04 on disk for each byte retained to 1.11, and from 59 ms to open
to 90 (one run each, on a busy machine).

## Hours at a server's pace

In `endurance`, an acceptor's memory crept up by 2 MB a minute. To find out why, we drove the archive alone as five acceptors
at peak drive it: five series, 30 MB of lists a minute, a flush for every five seconds' worth, and each list read once before
it is dropped. Time ran as fast as Pebble could finish its compactions between flushes. One run each, on tmpfs.

**Writes grew with what was retained.** We had sent flushes straight to the last level, thinking that the middle of a series
never needs merging. But one flushed table reaches from the end of the first series to the end of the last, so it overlaps all that lies
between, and every few flushes rewrote the whole archive. Five minutes of retention had hidden that.

| the first level holds | written in the first 40 minutes, of 1,200 MB put | on disk later, for 1,800 MB retained |
| --- | --: | --: |
| everything | 86,333 MB, and rising as the square | not run that far |
| 64 MB, Pebble's default | 5,080 MB | up to 1,983 MB |
| 16 MB | 5,906 MB | up to 1,992 MB |

Once lists were being dropped, 16 MB wrote less than 64. It came to 4.6 bytes for each byte put over seven hours, or about 2 MB/s.
`BenchmarkRetention` then gave 2.25 and 1.09. That level has since become **4 MB**, for [disk-17005](bugs/disk-17005-a-quiet-archive-kept-dropped-lists.md), which has those figures.

**The creep was malloc's.** With cgo, Pebble keeps its cache outside Go's heap, and once lists began to be read, the blocks that it
cached left glibc's arenas full of holes. Resident MB, with five minutes of retention:

| | minute 5 | 18 | 40 | 100 |
| --- | --: | --: | --: | --: |
| a cache of 24 MB | 31 | 53 | 62 | 68 |
| the same, with `MALLOC_ARENA_MAX=1` | 27 | 35 | 34 | 36 |
| the same, without cgo | 40 | 49 | 52 | 57 |
| **no room in the cache for lists** | 32 | 31 | 33 | 34 |

With both changes and an hour's retention it was 37 MB after seven hours. Reading one list over and over took 16 µs, against 17 with the cache.

A wrong guess on the way: run without waiting for compactions, the Go heap grew for good, since Pebble looks at its hints
about deleted ranges only when no compaction is running. With the waits it kept none. But an archive that rewrote 2 GB every
few flushes might never have been idle.

## Making Pebble fail politely

Pebble is built to end the process when its disk fails. Reading its source showed that it calls `Fatalf` when a manifest
write fails, panics when a directory sync fails, and retries a failed flush for ever while `Flush` waits. So it runs on
a file system with a fuse (`fuse.go`): the first failure is recorded and hidden from Pebble, nothing is written after
it, and every call on the archive returns it. To the next `Open` that is an ordinary crash.

Pebble also takes damage anywhere in its manifest for a torn tail, and would open as an older database that answers
"not found" for flushed lists. A count of flushes, kept inside the database and in a file's name, catches that
(`flushes.go`).

**Commits.** Plain tables are in `011b1d5`, the smaller ones in `73c4048`, and the two later repairs in `0c4d244` and `22b4d8e`. Options with figures and no commit were trials that were not committed.
