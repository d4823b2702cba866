# part-44. The reservation store keeps locks for over five seconds if its server is suddenly starved

**Open,** and among the guarantees' assumptions. `TestAStarvedServerKeepsNoLockPastFiveGoodSeconds` (`store/postgres/reserve`) wants progress meanwhile, and every outcome within five seconds of the server's recovery. No outcome changes.

**How it showed.** 1,500 parts got their votes, and then the server's session was let run for only a share of the time. These are single runs.

| share of a core | time to apply the commits, s |
| --- | --: |
| all | 0.15 |
| 1/40 | 3.5 |
| 1/100 | 10 |
| 1/200 | 22 |

**Cause.** The store takes on only what a slow server can finish ([record-6](record-6-beside-a-long-snapshot.md)), but it cannot give back votes from before the server slowed. The time is that of the work itself.

**Tried.** [Smaller batches, with outcomes first](../reservations.md#a-slow-server-made-no-progress), which is what keeps a fortieth of a core in time. A lower limit on held parts would only move the share at which it misses.

No marked test shows the late locks yet.
