# time-9. A restart on very slow disks holds locks for over five seconds

**Open,** beyond a bound that is stated in [the guarantees](../../docs/concepts/guarantees.md#when-it-waits). Its test now stops at the bound, and has no mark. The limit has moved from syncs of about 350 ms to about 650 ms. This is also outside-3.

**How it shows.** A bare majority restarts on disks that are all slow (`verify/lab/testdata/restart-on-slow-disks.toml`). One run each:

| sync, ms | slowest transaction before, s | now, s |
| --: | --: | --: |
| 500 | 7.1 | 4.2 |
| 600 | | 4.5 |
| 650 | | 4.9 |
| 700 | | 5.5 |

**Cause.** A start waited for five syncs in a row. The acceptor then served nobody until it had opened a series, and a recovery took a probe and two phases. Each of those four waits for the sync that is under way, and then for its own.

**Fix.** Three of the start's syncs run at once (`resume`, in `wal/open.go`). A restarted acceptor takes questions as soon as it has a majority (`announce`, in `acceptor/mint.go`). A stranded transaction does not wait for a probe behind a slow sync (`concludeProbe`).

**Tests.** `TestOpenWaitsForOnlyTwoSyncsInARow` (`internal/storage/wal`). `TestP4HoldsAfterARestartOnVerySlowDisks` (`verify/lab`) passes at 500 ms, and is marked at 800 ms.

**Cost.** On slow disks, a stranded transaction that its client would have submitted again in a moment may be aborted.

**Why the rest stays.** What is left is three syncs for the start, and two for each phase. Two syncs of the log at once would save one in each phase, and move the limit to about 900 ms by arithmetic.
But the log tells a torn write from damage because a batch is written only after the one before it was synced (`wal/doc.go`). Without that, damage to a synced batch could pass for a torn one, and a promise would be lost in silence. So it was not built.
No fix covers every disk, since P2 needs at least one sync within P4's five seconds.
