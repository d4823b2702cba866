# The log's format

**Problem.** A commit waits for two syncs in a row, with about 19 logs sharing the lab's disk. And an acceptor must
never take damage for a torn tail: that turns "voted" into "never voted". Pebble's log does so in its last block.
The format is drawn in `internal/storage/wal/doc.go`.

## How to sync

A throwaway program wrote 1,500 bytes and synced, in 19 files at once, for 0.7 s a run (ext4 on a virtual disk with
4 KiB physical blocks, on a machine that had other work). Ranges are over four runs, in ms.

| way | p50 | p99 |
| --- | --- | --- |
| append to a growing file (one run) | 0.84 | 1.60 |
| prewritten, padded to 512 B, fdatasync | 0.42 to 0.53 | 1.06 to 1.88 |
| prewritten, padded to 4 KiB, fdatasync | 0.42 to 0.64 | 0.99 to 1.35 |
| the same with `O_DIRECT` | 0.40 to 0.55 | 0.89 to 1.22 |
| `O_DIRECT` and `O_DSYNC` | 0.38 to 0.54 | 0.83 to 1.27 |

The first run made `O_DSYNC` look a third faster; the next two did not. Plain `O_DIRECT` was ahead of buffered writes
in all four, by about a tenth at p99. We left that on the table: it needs aligned buffers, is refused by some file
systems, and goes round the `vfs` seam on which the crash tests rest. Prewriting is what matters.

Batches are padded to 4 KiB although 512 B would make the log smaller, because a disk rewrites a whole physical block,
and a power cut may garble all of it. The price is that a log grows by at least 4 KiB a sync.

`BenchmarkSync` has the finished log syncing flat out, with `Maintain` running every 100 ms. One run, in ms:

| segments | 1 log: p50, p99, p99.9 | 19 logs |
| --- | --- | --- |
| growing (no `Maintain`) | 0.23, 0.36, 0.47 | 0.91, 1.64, 2.94 |
| prewritten, in synced steps of 128 KiB | 0.09, 0.22, 0.41 | 0.65, 1.41, 2.26 |
| recycled | 0.09, 0.18, 0.33 | 0.69, 1.50, 2.43 |

So prewriting the next segment shows no spike next to recycling one. `BenchmarkReplay` opens 150 MB of 60-byte records
in 0.11 s from the page cache.

## Torn or damaged

- **A manifest rather than segment headers.** Headers cannot show that the first or the last file is missing. The spare
  enters the manifest in the background, so a roll costs a sync nothing, and recycling needs no rename.
- **A random salt rather than a sequence number.** Both tell stale batches from live ones. But participants log their
  clients' payloads, and a payload could imitate a batch with a number that can be predicted.
- **Open copies the last batch to a new segment.** Syncing the old file is not enough: after a failed fdatasync Linux
  keeps the pages, marked clean. Rewriting the batch in place could tear a batch that had been acknowledged.

What remains is damage to nothing but the last batch before a crash. Telling that from a tear would take a second
sync for every batch. It is an old disk by one batch, and left to the protocol's rules for those.

**Commits.** The log is in `a2b935b`. The other ways to sync were timed in a program that was not committed, and the other formats were only argued.
