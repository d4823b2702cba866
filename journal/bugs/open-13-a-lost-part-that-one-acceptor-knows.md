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

**The attempts at the rest.** Both came after [part-4201](part-4201-shown-parts-are-late.md)'s fix, and each made its case of the test pass. Neither was kept.

| every part is also shown in | what was run | without | with |
| --- | --- | --- | --- |
| A store that counts no failovers (`f746fb3f`) | The 75 seeds from 13000007003 in steps of four, which have such stores and even groups | None failed. | In four, nothing committed for twenty seconds beside a majority. One more failed otherwise, and was not traced. |
| The embedded store (a throwaway trial: `showsEveryPart` is always true) | A coordinator's death at a round trip of 600 ms, in 30 seeds | The worst wait was 3.97 s. | Two broke P4, with 5.08 s at worst. |
| The same | `restart-on-slow-disks.toml`, once without and four times with, on three cores | 15% of the bookings failed, and each took 17 packets. | 37 to 39% failed in the three runs that were counted, with 33 to 35 packets. P4 held, with 4.1 to 4.9 s. |

A third came once [the coordinator listed parts](../the-coordinator-lists.md#the-embedded-store). That spares the services' packets. But it cost the main job's acceptors about a third more CPU, and raised its p99 from about 10 ms to 18. To list at admission was little cheaper.

A fourth was to let the acceptance of a commit be its listing. [A model](../runs.md#an-acceptance-cannot-stand-in-for-a-listing) shows that it leaves the bug in groups of five and six, and on the direct path.

The stops are [part-1103](part-1103-an-untold-abort-holds-up-new-work.md): a store of an application's own keeps no note of its aborts, so each recent one looks like a lost part. The first attempt also does nothing for a failover under a running process, which only the count can show.

An embedded store cannot tell a restore from a crash by its files, since its backup is a snapshot of the volume.

**A fix is possible.** Without showing, the newcomer sees the same in two histories: a plain crash with an acceptor away, and this loss. So the vote must wait, or the newcomer must, or the late commit must be barred. The last is [core-270](core-270-a-lost-part-commits-late.md)'s first design, which changes every recovery and the log.

**Tests.** `TestNoWorkBeginsWithoutACommitThatOnlyOneAcceptorKnows`, whose cases of those two stores are expected to fail. The planted bugs are `keyless-part-unshown` and `shown-doubt-lets-work-begin`.

**Cost.** Each such commit takes a round trip and an acceptor's sync more, as one with a key did. In one run each of `postgres.toml` at 200 bookings a second, the median wait rose from 13 to 22 ms, and a booking's packets from 49 to 89. On four saturated cores, `hot-rows.toml` committed 2,162 bookings where it had committed 5,003.
