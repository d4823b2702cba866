# open-13. A store works without a lost part that only an absent acceptor knows

**Open.** It is fixed for stores that count their failovers. It remains for the embedded store, where it takes a backup from a moment before a crash, and for those that give no count.

**How it showed.** It is what [core-270](core-270-a-lost-part-commits-late.md) left, for parts without a key.

**Cause.** One acceptor with the vote can commit it later.

**The first attempt.** Every part was [shown to a majority](../a-key-is-shown-first.md) before its vote, and new work waited for the outcome of each shown part that the store lacked. The model fails without either half. With both, the story passed, and so did 90 seeds with a rule that no lost part commits after work has begun. It was not kept, because it broke P4 in three ways.

First, in `restart-on-slow-disks.toml`, where a sync takes 500 ms, twice as many transactions were in flight at the blackout. Many had met their vote deadline and begun a ballot.

| build | slowest transaction in each run, s |
| --- | --- |
| without the change | 4.2, 4.1, 4.2 |
| with it | 5.2, 5.2 |
| and fewer repeats of `Show` | 4.7 |
| and no probe for a dead owner's ballot | 4.7, 5.2, 4.7, 4.1 |
| and no wait for the first acceptor in order | 6.9, 5.0, 4.2, 4.0, 4.3, 4.9, 4.3 |
| fewer repeats, and slow disks answer before their sync, which leaves a part of the bug | 4.2, 4.2, 4.2, 4.2, 4.7 |

Second, with stores that keep marks, a coordinator's death at a round trip of 600 ms had a call wait for 6.5 s in the worst of 30 seeds. Without the change that was 5.02 s.

Third, every recent abort now looked like a lost part. So [part-1103](part-1103-an-untold-abort-holds-up-new-work.md) stopped all commits for twenty seconds in 2 of 50 seeds with even groups, where it had been met once in about 1,050.

It also costs each commit a round trip and a sync. On four saturated cores, a booking of `calm.toml` took 4,351 bytes where it took 2,305, and 6% of 5,000 a second were refused where none had been.

**The fix.** Stores now note their aborts, which removed the third: 150 seeds with even groups had the same failures with the change as without. The other two remain, as [part-4201](part-4201-shown-parts-are-late.md). So every part is shown only where an ordinary failover can lose it.

A newcomer that waits for every acceptor would cost commits nothing, but no service could then restart while one is away.

**Tests.** `TestNoWorkBeginsWithoutACommitThatOnlyOneAcceptorKnows`, whose embedded case is expected to fail. The planted bugs are `keyless-part-unshown` and `shown-doubt-lets-work-begin`.

**Cost.** Each such commit takes a round trip and an acceptor's sync more, as one with a key did. In one run each of `postgres.toml` at 200 bookings a second, the median wait rose from 13 to 22 ms, and a booking's packets from 49 to 89. On four saturated cores, `hot-rows.toml` committed 2,162 bookings where it had committed 5,003.
