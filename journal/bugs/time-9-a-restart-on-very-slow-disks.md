# time-9. A restart on very slow disks holds locks for over five seconds

**Partly open.** The limit has moved from syncs of about 350 ms to about 400 ms. This is also outside-3.

**How it shows.** A bare majority restarts on disks that are all slow (`verify/lab/testdata/restart-on-slow-disks.toml`). One run each:

| sync, ms | slowest transaction before, s | now, s |
| --: | --: | --: |
| 350 | 5.0 | 4.8 |
| 400 | | 4.8 |
| 450 | | 5.3 |
| 500 | 7.1 | 5.9 |

**Cause.** A start waited for five syncs in a row, and the recovery for about nine.

**Fix.** Three of the start's now run at once: the new segment's, the directory's and the manifest's (`resume`, in `wal/open.go`).

**Tests.** `TestOpenWaitsForOnlyTwoSyncsInARow` (`internal/storage/wal`) shows the fix. `TestP4HoldsAfterARestartOnVerySlowDisks` (`verify/lab`) runs the scenario at 500 ms, and is marked.

**Cost.** None.

**Left to try.** Tracing the recovery's nine: a phase can wait for the sync that is under way and then for its own. No fix covers every disk, since P2 needs at least one sync within P4's five seconds.
