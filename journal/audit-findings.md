# The audit's findings and runs

[The audit](../docs/internals/audit.md) describes the method and the rules.

## Findings

Only finding 12 gave two outcomes. No run applied a change twice, applied an abort, or asked a service after a refusal. These went wrong.

1. **`status` showed no missing lists before the slack was back,** so an operator who took the next disk lost recent outcomes
   for good (`slack`, seed 2202131481 at ad068de). *Fixed* by 88cafad.
2. **Transactions froze for up to two minutes with every acceptor up,** after one came back empty while another was down
   (`bad-disk-and-outage`, seed 1450171850 at ad068de). Jitter had starved the copying of lists. *Fixed* by be498e1.
3. **Ids minted just after a disk is lost get no answer until the F others are back.** *The promise was narrowed:* P4 dated a
   loss against the id, and now dates it against the id's epoch. `Begin` sends nothing, so an id minted a moment after the
   loss looks like one that the lost disk helped to commit, and no answer is safe. Only a round trip in every `Begin`
   would tell them apart. That reasoning overlooked the participants, who now stand in for the absent acceptor. So the narrowing is undone,
   and both `answered` and `locks-freed` date a loss against the id.
4. **Refusals blamed outages that there were not,** on a starved machine. 820665c waits a fifth of a second first, and
   P3 now counts a stall that long as an outage. That left 87 in six runs, 26 of them less than 190 ms after the call, and b61983a
   keeps the client's rerouting timer from ending the wait. The last run had none,
   but seven that blamed a healthy service within 30 ms have no known fix.
5. **P4 was missed on a starved machine,** with locks held for up to 14 s (`majority`, seed 3886106527 at ece1611). Its cause
   was not established then. The same symptom has since been [traced and fixed](starvation.md).
6. **Clients were sent back to an epoch from before a lost disk, and took locks in it.** An acceptor that regained its majority
   through an emptied peer announced its old epoch, and 53 locks were held for up to 7.6 s, until the third acceptor returned
   (`bad-disk-and-outage`, seed 1987246354 at 820665c). *Fixed* by b61983a.
7. **The same with a silently old disk, in five runs of six.** An acceptor admitted transactions on the strength of a
   restarted peer that no witness had contradicted *yet*. Ids minted within 160 ms of the restart then held their locks for
   up to 8.1 s (seed 2931774158 at 1b66cee). P4 excuses that wait, and `locks-freed` does not. *Fixed* by a8aa3bb.
8. **Healthy services were called unreachable while keys were rotated.** Two acceptors that each lacked a different service
   were taken for a majority (`rotation`, seed 3321299254 at 85ad717; seven runs of seven). *Fixed* by 026b2e6.
9. **A lookup gets no answer while an acceptor is away, if the transaction's first service does not exist** (`long-absence`, seed 1100175406
   at 94b9254; `minority-5`, seed 1948831348 at 0007ed9). No lock is held. The guarantees list this wait, but 42e4503 answered. *Not fixed:* P4 does not
   cover it, so the audit now [excuses and counts it](../docs/internals/audit.md#method).
10. **A transaction was decided 5.35 s after it began,** when neither service voted and an acceptor was paused at 2.55 s
    (`agent-resubmission`, seed 2617278153 at 0007ed9). No timer was more than 12 ms late. *Fixed* by f950824, and not seen in the last run.
11. **The agent left a repeated `Submit` unanswered for 37 s,** after the first was given up, while an acceptor and the first service were down
    (`agent-long-absence`, seed 511191155 at eb921e6). It seems to forget a transaction whose answer never reached the caller.
    It recurred at 7898294 (seed 2010247819). *Fixed* by e8f1826, and not seen in the last run.
12. **974 commits became aborts, with two bad disks ten seconds apart** (`bad-disk-and-outage-5`, seed 3937075770 at 0dafa1f). Three acceptors of five
    committed them. One came back with an old disk, which nobody noticed. `status` then showed every disk as ok and no missing lists, so the script
    damaged a second of the three. When all five were up again, `Lookup` and `Submit` began to answer *aborted*, though the third still had a sound disk.
    The services had applied the commits. No time limit is involved, so load does not explain it. *Fixed* by f25a1db, in what `status` shows.

    The old disk had not caught up, but only `epochs_before_restart` said so, and the script did what `rejoin --help` and [operating.md](../docs/guides/runbook.md#a-lost-disk) advised.
    Those epochs now count as missing lists, so the unchanged script waits for them, and it passed in the last run. The author of the fix reports 16 passes in 16 runs each of
    `bad-disk-and-outage-5` and `bad-disks`, four with that seed. The protocol is as it was: a second disk that goes bad *by itself* in that half minute can still change an outcome,
    which is outside the guarantees. See [the review](review-of-changed-checks.md#a-third-review).
13. **A lookup by id alone took 6.8 s with a majority up** (`long-absence-5`, seed 4205958425 at f25a1db). Three acceptors of five committed the transaction, and one of them
    came back with an old disk. A service returned and learned the outcome. Then the other two died, and the two that had been away returned. The lookup was answered, rightly,
    1.1 s after the two that knew were back. No lock was held. The machine was busy, but the wait followed the outage, and no timer was more than 33 ms late.

    This looks like the third case in [When it waits](../docs/concepts/guarantees.md#when-it-waits), which is a choice and is not proved necessary. The audit excuses that case only if no service has
    learned the outcome since the loss, and does not allow for the death of whoever told that service. So the rule is stricter than the guarantees here.
    *Open.* Neither the rule nor the system has been changed for it, and it has not recurred.
14. **New transactions were refused within 70 ms when a service began to stop,** though P3 has them wait a second for an outage to end (`steps-restarts`, seed 3744885328, and
    `sql-steps-restarts`, seed 630414980, at d3f71b9). Acceptors dated the service's absence from its last disconnection. *Fixed* by 823e50e.
15. **P4 was missed while syncs took up to 470 ms,** on a machine with a load average of over 250 (`two-bad-disks-5`, seed 2607939597 at a642f60). Two acceptors on empty disks took 8 and 10 s
    to serve, and locks were held for up to 8.9 s. In `next-bad-disk` (seed 2705233690) catching up took over 5 s, and in `replaced` (seed 1588852564) 813 transactions were refused as *busy* at 200 a second.
    Work in MariaDB was once open for 3.27 s. Since then a restart takes a third as many syncs, and 318caec keeps limits from falling so low. The simulator has since shown closings and recoveries outbidding each other on such disks, which is [fixed](closings-under-load.md#the-same-duel-on-slow-disks-and-the-rule-that-we-kept). *Partly fixed:* the audit has not been run on such disks again, and
    [the guarantees](../docs/concepts/guarantees.md#where-it-falls-short-of-p4) list very slow disks as a miss.
16. **255 transactions were refused as *busy* with no fault or flood** (`sql-vandal`, seed 2176341970 at d3f71b9). Five scenarios shared eight cores, and commits took 0.9 s on average for several seconds.
    That is lasting overload, for which P3 allows refusals, but `stalls-cost-time` cannot tell it from a fault. The rule is unchanged. Later runs had 318caec, and three scenarios to a machine.
17. **A call with a deadline of 2.6 ms was refused because a service was *unreachable*, though it was running** (`agent-rotation`, seed 810640922 at 0648242). One acceptor of three was dead, and
    the service had taken a new key half a second before, which is when it renews its second session. It closes the old session before it dials the new one, and that acceptor refuses its
    transactions meanwhile. That cause is inferred from the times, since renewals are not logged. The calls around it that could wait committed within 140 ms, but this one's context ended first, and it was
    given the last refusal. No service had been asked, so the answer was true. *Fixed:* a call that ends within 200 ms is now refused for its own deadline, and blames no outage. The new session now begins before the old one ends. The rule is unchanged.
    It recurred in `rotation` (seed 3698071791 at 455cf84), again with an acceptor dead, and with a deadline of 9.1 ms. At f2fed31 it did so once more (seed 1424863132), with 7.5 ms, which makes it all three of the last runs.
18. **A call with a deadline of 9.7 ms was refused for want of a majority, though three acceptors of five were up** (`vandal-5`, seed 2817236186 at 455cf84). The other two had been dead for 12 s, and a hostile client
    was flooding the group. One of the three queued for a processor 1.1 s in that second, summed over its threads. Most likely it seemed silent for a moment, and the call ended before it could be tried again, but we have not shown that. *Fixed* in the same way.
    For both findings, [only the reason given has changed](review-of-changed-checks.md#a-change-of-the-system-that-quiets-a-rule). Such calls are still refused, and `fair-refusal` no longer applies to them.
19. **A hung handler kept its lock in MariaDB for 5.107 s, which misses P4** (`sql-hung`, seed 607731451 at 4ce47d0). It was one of that run's 16 hung handlers, and one acceptor of three was cut off.
    The service learned of the abort after 3.1 s, and the store's `Abort` returned 6 ms later. But for two more seconds every transaction that wanted the key, about ten a second, was aborted for a lock conflict.
    No timer was more than 3 ms late and no fsync took over 2 ms, so a starved machine does not explain it.
    The cause is in MariaDB 10.11: when a session in `SLEEP()` is killed just as another enters or leaves `SLEEP()`, they stall for 2.0 s with their locks, though the handler is told at once.
    The scenario's two clients hang their handlers together, so they are evicted together. *Fixed* for that case: a server's stores now [take turns to kill](known-misses.md#a-kill-that-stalls).
    Another session's sleep can still coincide with a kill, which [the guarantees](../docs/concepts/guarantees.md#where-it-falls-short-of-p4) list.

## Results

The last run was at 4ce47d0, with fresh seeds, on 29 virtual machines of eight cores, with three scenarios at a time on each. Each scenario ran once.
A thirtieth machine failed before it had begun, so another ran its three after its own.
"Slowest lock" counts from when P4's conditions were met; about 3 s is the vote deadline. The slowest answer took 3.6 s on that clock.
2,840 lookups waited for a bad disk, and 10 for a service that does not exist. `force` was refused 13 times, and committed 97 transactions and aborted 19.

Of the 1,594,177 commits, 80,946 were bookings. Keys were repeated 63,588 times, clients read back 83,801 writes, 1,297 leases ran out, and 247 sailings sold out.
At least 207,212 outcomes were accepted on the four-hop path.

| the whole runs before | failed | why |
| --- | --: | --- |
| d3f71b9, five scenarios at a time | 4 of 90 | two for finding 14, one for finding 16, and `force` through [the audit's own mistake](#changes-to-the-checkers) |
| 823e50e, three at a time, with links of 2 ms in `far-…` | 0 of 90 | |
| 0e18be1 | 0 of 90 | |
| 0648242 | 1 of 90 | finding 17 |
| 455cf84 | 2 of 90 | findings 17 and 18 |
| f2fed31 | 1 of 90 | finding 17 |

| scenario | seed | transactions | committed | slowest lock | violations |
| --- | --- | --: | --: | --: | --- |
| `agent-bad-disk-and-blackout` | 1606822366 | 9,353 | 8,851 | 3.0 s |  |
| `agent-chaos` | 3998905219 | 6,154 | 5,379 | 3.0 s |  |
| `agent-flipped-bit` | 2920802369 | 9,157 | 8,652 | 3.0 s |  |
| `agent-forgotten-aborts` | 955508514 | 13,864 | 11,306 | 3.0 s |  |
| `agent-long-absence` | 4197629627 | 14,877 | 7,577 | 3.0 s |  |
| `agent-moving-disk` | 631433789 | 11,205 | 9,868 | 3.0 s |  |
| `agent-restarts` | 3137334331 | 7,977 | 7,217 | 1.9 s |  |
| `agent-resubmission` | 2110612036 | 12,562 | 6,970 | 3.3 s |  |
| `agent-rotation` | 4044948356 | 6,348 | 6,053 | 3.0 s |  |
| `agent-unsent` | 1444467545 | 9,061 | 7,004 | 3.0 s |  |
| `agent-vandal` | 3358204049 | 11,771 | 10,931 | 3.0 s |  |
| `bad-disk-and-blackout-5` | 2124914815 | 27,410 | 25,816 | 3.0 s |  |
| `bad-disk-and-blackout` | 3015021888 | 26,292 | 24,433 | 3.0 s |  |
| `bad-disk-and-outage-5` | 1324257465 | 29,227 | 27,488 | 3.0 s |  |
| `bad-disk-and-outage` | 2326401759 | 29,150 | 27,564 | 3.4 s |  |
| `bad-disks-5` | 2671456372 | 15,471 | 14,570 | 3.0 s |  |
| `bad-disks` | 1724759272 | 14,157 | 13,323 | 3.0 s |  |
| `blackout` | 3434032871 | 6,963 | 6,556 | 3.0 s |  |
| `chaos-5` | 771822599 | 19,581 | 17,532 | 3.0 s |  |
| `chaos` | 3178524887 | 22,805 | 18,469 | 3.0 s |  |
| `drain` | 2230363661 | 27,449 | 18,952 | 3.1 s |  |
| `far-bad-disk-and-blackout` | 1640621333 | 26,869 | 24,843 | 3.1 s |  |
| `far-chaos` | 1191683090 | 15,129 | 13,966 | 3.0 s |  |
| `far-forgotten-aborts` | 3889919544 | 40,933 | 30,895 | 3.4 s |  |
| `far-majority` | 2932665893 | 15,838 | 14,647 | 3.1 s |  |
| `far-minority-5` | 3296902387 | 31,071 | 28,878 | 3.1 s |  |
| `far-restarts` | 804514716 | 30,044 | 22,626 | 3.1 s |  |
| `far-steps-chaos` | 2836383845 | 11,104 | 9,798 | 3.0 s |  |
| `far-two-bad-disks-and-blackout-5` | 3073778367 | 41,400 | 34,158 | 3.2 s |  |
| `flipped-bit-5` | 809397059 | 26,972 | 24,401 | 3.1 s |  |
| `flipped-bit` | 358401733 | 27,923 | 25,876 | 3.0 s |  |
| `force` | 7351593 | 39,301 | 35,617 | 3.2 s |  |
| `forgotten-aborts-5` | 844033556 | 43,098 | 34,718 | 3.0 s |  |
| `forgotten-aborts` | 1759728009 | 42,784 | 34,561 | 3.0 s |  |
| `groups-cancel` | 1007428505 | 36,679 | 29,092 | 3.1 s |  |
| `groups` | 3810582545 | 19,288 | 15,024 | 3.1 s |  |
| `hung` | 1226862925 | 28,069 | 26,517 | 3.2 s |  |
| `joined-clients` | 3581614494 | 6,879 | 5,950 | 3.0 s |  |
| `joined-restarts` | 3214832519 | 7,276 | 6,683 | 2.6 s |  |
| `long-absence-5` | 3014440847 | 43,618 | 21,563 | 3.0 s |  |
| `long-absence` | 2678514819 | 45,799 | 22,453 | 3.0 s |  |
| `majority` | 980359878 | 16,438 | 15,524 | 3.0 s |  |
| `minority-5` | 3948216802 | 32,573 | 30,440 | 3.2 s |  |
| `minority` | 1865712732 | 32,492 | 30,417 | 3.1 s |  |
| `moving-disk-5` | 2197513016 | 34,870 | 29,747 | 3.2 s |  |
| `moving-disk` | 816984386 | 35,562 | 30,760 | 3.0 s |  |
| `next-bad-disk-5` | 2702265066 | 30,175 | 28,443 | 3.0 s |  |
| `next-bad-disk` | 1418705409 | 26,104 | 24,491 | 3.0 s |  |
| `old-disk-and-blackout` | 2759522156 | 25,649 | 23,978 | 3.1 s |  |
| `one-view` | 2385739079 | 28,105 | 26,589 | 3.0 s |  |
| `overload` | 1698358998 | 100,179 | 38,604 | 3.4 s |  |
| `replaced` | 2716031858 | 17,557 | 16,530 | 3.0 s |  |
| `reserve-bad-disk-and-blackout` | 319219741 | 16,811 | 14,006 | 0.4 s |  |
| `reserve-chaos` | 342278363 | 11,822 | 9,418 | 0.1 s |  |
| `reserve-replicas` | 2527726078 | 19,756 | 15,628 | 3.0 s |  |
| `restarts` | 1379413286 | 25,152 | 19,757 | 3.0 s |  |
| `resubmission-5` | 326645261 | 37,900 | 20,715 | 3.4 s |  |
| `resubmission` | 691529510 | 36,414 | 19,806 | 3.5 s |  |
| `retention` | 3026920341 | 36,258 | 6,131 | 3.0 s |  |
| `rotation` | 3020752133 | 20,250 | 18,983 | 3.0 s |  |
| `slack-after-5s` | 387634547 | 12,889 | 12,096 | 3.0 s |  |
| `slack` | 2370804163 | 7,840 | 7,249 | 3.0 s |  |
| `slice` | 747498422 | 3,633 | 3,257 | 3.0 s |  |
| `sql-bad-disk-and-blackout` | 4097178441 | 9,196 | 8,793 | 3.1 s |  |
| `sql-chaos` | 2851115836 | 7,010 | 6,054 | 3.0 s |  |
| `sql-flipped-bit` | 1818387803 | 8,973 | 8,501 | 3.2 s |  |
| `sql-forgotten-aborts` | 3576166052 | 14,005 | 11,828 | 3.1 s |  |
| `sql-hung` | 607731451 | 9,754 | 9,214 | 5.1 s | 1 `locks-freed` |
| `sql-long-absence` | 1411238788 | 15,046 | 6,848 | 3.1 s |  |
| `sql-moving-disk` | 2855739887 | 10,766 | 9,647 | 3.3 s |  |
| `sql-restarts` | 1969089347 | 8,066 | 6,568 | 3.0 s |  |
| `sql-resubmission` | 4073198906 | 11,883 | 6,179 | 3.4 s |  |
| `sql-steps-chaos` | 1881445154 | 5,435 | 4,207 | 3.0 s |  |
| `sql-steps-clients` | 1381029277 | 7,111 | 6,093 | 3.1 s |  |
| `sql-steps-restarts` | 2995518556 | 7,128 | 6,451 | 0.0 s |  |
| `sql-unsent` | 332418535 | 8,835 | 6,847 | 3.1 s |  |
| `sql-vandal` | 2241752321 | 11,779 | 11,107 | 3.1 s |  |
| `stalls` | 1271010191 | 29,944 | 28,203 | 3.0 s |  |
| `steps-bad-disk-and-blackout` | 4196078717 | 18,277 | 17,715 | 3.0 s |  |
| `steps-chaos` | 2879241176 | 14,916 | 12,658 | 0.2 s |  |
| `steps-clients` | 3468952153 | 14,302 | 12,119 | 3.0 s |  |
| `steps-minority` | 4280937545 | 20,362 | 19,773 | 3.0 s |  |
| `steps-restarts` | 3577390439 | 15,231 | 13,828 | 3.0 s |  |
| `stuck` | 873486541 | 28,730 | 14,890 | 3.1 s |  |
| `two-bad-disks-5` | 3720479892 | 42,006 | 35,090 | 3.1 s |  |
| `two-bad-disks-and-blackout-5` | 3978440126 | 41,265 | 34,557 | 3.0 s |  |
| `unsent-5` | 483720130 | 27,299 | 20,973 | 3.0 s |  |
| `unsent` | 2517781141 | 27,302 | 20,936 | 3.0 s |  |
| `vandal-5` | 3790065880 | 35,480 | 32,757 | 3.0 s |  |
| `vandal` | 2863543743 | 35,661 | 32,995 | 3.0 s |  |

## Controls

As a control, the scenario that is now `old-disk-and-blackout` was run on code that trusted a restarted disk
unless someone contradicted it: 108 transactions got two outcomes (commit dafe83f, seed 1061632690).
A hung handler's lock counts as held until another transaction takes its key. With `Evict` withheld from the stores, `hung` and
`sql-hung` reported all 40 such locks, each held for 10 s (seeds 1352935674 and 1756679835).

The scenarios in [the first table](../docs/internals/audit.md#method) were also run against 42e4503, from before participants stood in for an acceptor, with the audit's own store and
endpoints as they were then. All but `sql-flipped-bit` and `vandal` failed there. (`vandal` ran only with three and five acceptors on the
default stores, and `moving-disk` waited 35 s for an old disk, since `status` could not yet show when it had caught up.) With three acceptors:

| scenario at 42e4503 | seed | transactions with two outcomes | locks held too long | answers too late |
| --- | --- | --: | --: | --: |
| `bad-disk-and-blackout` | 2738045722 | 87 | 15 | 244 |
| `flipped-bit` | 675781842 | 3 | 0 | 0 |
| `moving-disk` | 834527198 | 177 | 147 | 1,229 |
| `forgotten-aborts` | 3122248585 | 546 | 166 | 3,048 |
| `long-absence` | 4205777917 | 0 | 28 | 178 |
| `unsent` | 2695247540 | 0 | 83 | 80 |
| `resubmission` | 2804556621 | 0 | 7 | 47 |

Only 7 of the 546 were aborts that became commits. `vandal` has not yet caught anything, so it is weak evidence.

The newer rules were tried on real processes, with bugs put into a copy of e04c791. All but the sixth were in one build.

| bug | scenario | seed | violations |
| --- | --- | --- | --- |
| the embedded store calls a committed key free | `steps-chaos` | 1086735643 | 9,541 `one-commit`, 7,766 `saw-what-commits`, 718 `result-kept` |
| a try that fails overlooks an earlier commit | the same | | 121 `error-is-final` |
| `ReadYourWrites` does not wait | the same | | 1,852 `read-your-writes` |
| the lease lasts four seconds | the same | | 87 `lease-ends` |
| a counter may go one below its minimum | `reserve-chaos` | 234077910 | 52 `never-oversold` |
| a restarted disk is trusted | `two-bad-disks-and-blackout-5` | 2044943017 | 3 `one-outcome`, 5 `exactly-once` |
| one acceptance on the four-hop path is taken for an outcome | `far-majority` | 2915713118 | 12 `told-is-saved`; `far-chaos` had missed it |

## Changes to the checkers

Three rules were corrected after they had faulted right behaviour, and [another reader has checked them](review-of-changed-checks.md).

- The new `read-your-writes` dated a part as applied from when `Commit` returned, but the change shows sooner (`sql-steps-restarts`, seed 162845018).
- `synced-vote` wanted a `Sync` after `Prepare` had returned, but a `Recover` can find the part held first (`force`, seed 2141727929).
- The new `stalls-cost-time` faulted ids whose group had lost every disk, which `fair-refusal` already skipped (the same run, and seed 1399068808).

The links of `far-…` went from 2 ms to 10 when 1ccb411 began to take the proxy's jitter for queues, and to turn the four-hop path mostly off. Nothing had failed.

Four earlier changes followed a failure, when participants had begun to stand in for an acceptor. A second reader has [reviewed them](review-of-changed-checks.md#a-second-review), and narrowed the second.

- `force` found nothing to force (seed 2757492076), since the services now decide what two lost disks leave behind. It keeps that stage, and then loses every disk.
- In that new stage, ids from before the loss were refused for want of a majority (seed 24030879). Nothing is promised of them, so `fair-refusal` skips an id whose group
  has lost *every* disk since. No scenario had such an id before.
- The new `no-needless-wait` dated a restart from the launch of the process, and so faulted transactions begun up to 53 ms later, before that acceptor
  served. It now allows a restart one second. It also follows the guarantees in letting a lookup wait for the first service, and does not count a service
  that does not exist as one that is up. P4's own rules use none of these.
- The new `agent-resubmission` stopped an agent while a handler was still asleep, which then took a lock that nobody could free (seed 476165696).
  Those scenarios now wait for such handlers before they wind down.

A full run at 5b06d15 broke `fair-refusal` in `force` (seed 1724569724) and `groups` (3803403779). The `force` script was loading its
whole record into the process that runs every proxy, and 16859a4 reads the record without keeping it.

A second reader, who did not write it, agrees: **the harness was at fault, and the replacement is as strict.** The failed records were
gone, so the reader timed every packet through the proxy, and ran `force` and `one-view` with that seed under both harnesses at once,
on one binary. The old one delivered 272 ms late while it read the record, and both clusters refused within the same 54 ms, with 180 violations.
The new one was never 60 ms late, and had none. No rule, limit or load changed, a checker that dies counts as a failure, and `force` is
still refused 15 times. One weakness remains: the audit's watch for slow wake-ups did not see that stall, so its silence does not clear the proxy.

The same reader checked that the lab's store forwards `Evict` (9356460). **That does not weaken its check of P4.** It records a release only
after the real store reports one, as for `Abort`, and a prepared vote after it would count as a new lock. The lab does take the store's word,
which is why the `…hung` scenarios do not.
