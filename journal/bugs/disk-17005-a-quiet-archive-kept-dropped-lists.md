# disk-17005. A quiet archive kept lists that were dropped during their compaction

**Fixed.** It cost disk space until two more flushes came. `3970b333` has the same settings.

**How it showed.** `TestDiskLevelsOff` failed in two runs of CI. In the second, 13,471,179 bytes were left, which is one whole series.

**Wrong guess.** We had put it down to compactions that [took over ten seconds](../ci.md#on-a-slower-machine) on a crowded machine. But in 40 runs the size was final within 53 ms, and one in 355 then stayed at 4.4 MB with nothing running.

**Cause.** When a drop is flushed, Pebble notes once which tables in the lower levels it covers. Lists that are still in the top level then, or on their way down, are missed.
The drop itself stayed in the top level, which was merged only when two flushes overlapped there, and where Pebble does not weigh what a drop would free.

**Fix.** Each flush is merged at once. That alone writes more, so the level that it lands in is smaller.
The table has the megabytes written, in memory, with one flush for 15 epochs. The last three workloads retain half of their epochs. The last column is the most that was left after a final drop while compactions were slowed, in 53 to 64 runs.

| flushes for a merge; the level's size | 140 MB, as in the test | 703 MB of 32 kB lists | 562 MB of 128 kB | 52 MB of 2 kB | most left |
| --- | --: | --: | --: | --: | --: |
| Two; 16 MB, as before | 623 | 4,385 | 1,053 | 3,102 | 13.2 MB |
| One; 16 MB | 975 | | | | |
| One; 8 MB | 541 | 2,701 | 1,430 | 3,314 | 0.8 MB |
| **One; 4 MB** | 391 | 1,966 | 1,450 | 1,845 | 1.5 MB |

So it writes about 40% more where a flush has 10 MB, and 37 to 55% less in the others.
For 150 minutes at [a server's pace](../archive.md#hours-at-a-servers-pace), with 1,800 MB retained, it wrote 11,932 MB where it had written 16,155, and took at most 1,835 MB where it had taken 2,030. In the last hour of that it wrote more: 5,506 MB against 4,244.

We did not try a manual compaction after each drop, which would rewrite the tables at both ends of every series.

**Test.** `TestListsThatAreDroppedDuringTheirCompactionAreFreed` failed five times in five before, and passed 100 times after. `TestDiskLevelsOff` is unchanged.
