# The audit's findings and runs

[The audit](../verify/audit/README.md) describes the method and the rules.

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
   cover it, so the audit now [excuses and counts it](../verify/audit/README.md#method).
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
    [the known issues](../README.md#known-issues) list very slow disks as a miss.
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
    Another session's sleep can still coincide with a kill, so a sleeper is now [evicted sooner](bugs/record-7-a-sleeping-handler.md).
20. **Three restarted agents took 7 to 13 s to connect, and two lookups took 5.3 and 6.0 s with a majority up, which misses P4** (`libraries-agents`, seed 2491370932 at 4cc8e66). Agents and acceptors had just been
    restarted 16 times in 20 s, at idle priority on a machine with a load average of over 110. Handshakes with one acceptor timed out for 7 s, though it answered small packets. The outcomes were right, and no lock was seen to be late.
    We suspect the audit's proxy, which stops forwarding to an acceptor while it searches every process for the owner of a new port. But that is not shown. It now records that time, which was at most 0.13 s a second in two runs with that seed on a quieter machine,
    and 0.27 s in six runs of `sql-restarts` beside 48 busy loops on eight cores. All eight passed, half of them with the search as it was. *Open,* and not seen since.
21. **Work behind an agent was open for 3.27 s,** while an fsync took 1.2 s (`libraries-agents`, seed 4042945068 at aa30f26). From outside, work that is being prepared still looks open. The guarantees list this miss. *Not fixed.*
22. **Under lasting overload, a service that had been silent for under half a second was given as the cause of 2,942 refusals** (a first version of `second-thread`, seed 806416821). About 25,000 transactions a second were offered,
    and the service, on the audit's own store, recorded nothing for 0.3 s and for 0.5 s. One call that allowed 8 s was refused as *unreachable* after 90 ms, where P3 has it wait a second. Lasting overload shortens that wait, and allows the refusal,
    but the cause should then be *busy*. No service had been asked. *Fixed* as [time-13](bugs/time-13-a-moments-silence-was-called-an-outage.md). No scenario has that load now.
23. **At 200 bookings a second the threaded Python application answers late** (f5a504f; `libraries-applications`, seed 2520455471, `libraries-agents`, seed 1662702641, and `libraries-databases`, seed 3941086519). The five scenarios shared an otherwise quiet machine.
    `answered` was broken 17 times, always by that application, and two lookups took 5.6 and 8.6 s. No other rule was broken in 25,177 commits, and no lock took over 3.1 s. Its short calls overran their limits by 0.6 to 1.4 s at the median,
    where those of Java, TypeScript and Python's asyncio, through agents of the same kind, overran by 10 ms at most. So it is that one process which cannot keep up, with a thread for each request. We have not separated Flask's share from the library's.
    *Not fixed.* The scenarios were lowered to 60 a second for a time. That changed a test to fit the code, so they are back at 200, and **three of them fail.** Some of the cause has since been removed: see [lang-12](bugs/lang-12-threaded-python-collapses.md).

## Results

[The latest run](#part-of-the-audit-at-a8d63392) is below. An earlier one was at f5a504f, with fresh seeds, and each of the 109 scenarios ran once and passed. A hundred ran on 20 virtual machines of eight cores, three at a time on each, and `crowd…` and `second-thread` had a machine each.
The five `libraries-…` ran on one of 32 cores, at 60 bookings a second, and committed 16,986. **At 200 a second three of those five fail;** see finding 23.
"Slowest lock" counts from when P4's conditions were met; about 3 s is the vote deadline. The slowest answer took 3.6 s on that clock.
2,874 lookups waited for a bad disk, and 20 for a service that does not exist. `force` was refused 18 times, and committed 94 transactions and aborted 20.

Of the other scenarios' 2,013,565 commits, 130,445 were bookings. Keys were repeated 98,058 times, clients read back 132,702 writes, 2,028 leases ran out, and 314 sailings sold out.
At least 243,883 outcomes were accepted on the four-hop path. A sole coordinator was hurt 18 times. An acceptor was hurt four times just after it had used its second thread, but a survivor then used its own for only 0.24 s in all.

| the whole runs before | failed | why |
| --- | --: | --- |
| d3f71b9, five scenarios at a time | 4 of 90 | two for finding 14, one for finding 16, and `force` through [the audit's own mistake](#changes-to-the-checkers) |
| 823e50e, three at a time, with links of 2 ms in `far-…` | 0 of 90 | |
| 0e18be1 | 0 of 90 | |
| 0648242 | 1 of 90 | finding 17 |
| 455cf84 | 2 of 90 | findings 17 and 18 |
| f2fed31 | 1 of 90 | finding 17 |
| 4ce47d0 | 1 of 90 | finding 19 |
| aa30f26 | 1 of 109 | finding 21 |

| scenario | seed | transactions | committed | slowest lock | violations |
| --- | --- | --: | --: | --: | --- |
| `agent-bad-disk-and-blackout` | 3235933122 | 9,241 | 8,784 | 3.0 s |  |
| `agent-chaos` | 2193595966 | 6,258 | 5,667 | 3.0 s |  |
| `agent-flipped-bit` | 2168283428 | 9,225 | 8,779 | 3.0 s |  |
| `agent-forgotten-aborts` | 3554857606 | 14,254 | 11,817 | 3.0 s |  |
| `agent-long-absence` | 3756898215 | 15,451 | 7,570 | 3.0 s |  |
| `agent-moving-disk` | 1815836175 | 11,609 | 10,222 | 3.1 s |  |
| `agent-restarts` | 2883136508 | 8,058 | 6,967 | 1.4 s |  |
| `agent-resubmission` | 1003965570 | 12,529 | 7,011 | 3.2 s |  |
| `agent-rotation` | 3039106729 | 6,453 | 6,152 | 3.1 s |  |
| `agent-unsent` | 487699969 | 8,926 | 6,872 | 3.0 s |  |
| `agent-upgrade` | 1257638902 | 6,180 | 5,298 | 2.7 s |  |
| `agent-vandal` | 1196058900 | 11,856 | 11,076 | 3.0 s |  |
| `bad-disk-and-blackout-5` | 2061805708 | 27,337 | 25,687 | 3.2 s |  |
| `bad-disk-and-blackout` | 4045918638 | 26,965 | 25,472 | 3.0 s |  |
| `bad-disk-and-outage-5` | 1147873763 | 29,695 | 28,201 | 3.0 s |  |
| `bad-disk-and-outage` | 2064618960 | 27,723 | 26,435 | 3.0 s |  |
| `bad-disks-5` | 1628676863 | 16,212 | 15,389 | 3.0 s |  |
| `bad-disks` | 2767031987 | 12,824 | 12,103 | 3.1 s |  |
| `blackout` | 3073131821 | 7,410 | 6,974 | 3.1 s |  |
| `chaos-5` | 271057641 | 20,281 | 14,905 | 3.1 s |  |
| `chaos` | 1489466753 | 24,655 | 20,785 | 3.1 s |  |
| `crowd-5` | 3320327469 | 51,587 | 48,065 | 3.1 s |  |
| `crowd-steps` | 3551546917 | 50,363 | 48,309 | 3.2 s |  |
| `crowd` | 3691814467 | 51,791 | 48,186 | 3.3 s |  |
| `drain` | 3035393596 | 25,943 | 19,054 | 3.0 s |  |
| `external-certificates` | 2646908702 | 51,226 | 48,708 | 3.1 s |  |
| `far-bad-disk-and-blackout` | 1545302501 | 27,161 | 25,437 | 3.1 s |  |
| `far-chaos` | 2988496509 | 18,322 | 17,151 | 3.1 s |  |
| `far-forgotten-aborts` | 3758477387 | 41,373 | 33,217 | 3.1 s |  |
| `far-majority` | 288798664 | 15,520 | 14,487 | 3.0 s |  |
| `far-minority-5` | 1326013808 | 32,030 | 30,088 | 3.1 s |  |
| `far-restarts` | 3990654742 | 26,967 | 21,966 | 3.0 s |  |
| `far-steps-chaos` | 3788767715 | 12,919 | 11,686 | 3.0 s |  |
| `far-two-bad-disks-and-blackout-5` | 76677053 | 41,448 | 34,367 | 3.2 s |  |
| `flipped-bit-5` | 2150351914 | 27,286 | 25,564 | 3.0 s |  |
| `flipped-bit` | 2663604402 | 27,638 | 25,956 | 3.0 s |  |
| `force` | 92158892 | 45,496 | 41,056 | 3.1 s |  |
| `forgotten-aborts-5` | 3823073646 | 41,650 | 33,137 | 3.1 s |  |
| `forgotten-aborts` | 2984907524 | 42,849 | 34,779 | 3.1 s |  |
| `groups-cancel` | 2876792378 | 29,930 | 26,244 | 3.1 s |  |
| `groups` | 2897598952 | 20,367 | 14,873 | 3.0 s |  |
| `hung` | 527876099 | 27,994 | 26,519 | 3.5 s |  |
| `joined-clients` | 2052810671 | 6,824 | 5,908 | 3.0 s |  |
| `joined-restarts` | 3541859984 | 7,037 | 6,743 | 0.0 s |  |
| `libraries-agents` | 849089895 | 7,442 calls | 4,864 | 3.0 s |  |
| `libraries-applications` | 2584754869 | 7,324 calls | 4,205 | 3.0 s |  |
| `libraries-bad-disk-and-blackout` | 1388172048 | 3,080 calls | 2,594 | 3.0 s |  |
| `libraries-chaos` | 186188129 | 2,556 calls | 1,667 | 3.0 s |  |
| `libraries-databases` | 2674650234 | 5,268 calls | 3,656 | 3.0 s |  |
| `long-absence-5` | 3074463353 | 44,993 | 22,558 | 3.0 s |  |
| `long-absence` | 2758683911 | 45,656 | 22,597 | 3.0 s |  |
| `majority` | 3942831775 | 15,814 | 14,995 | 3.1 s |  |
| `minority-5` | 14629620 | 31,310 | 29,704 | 3.1 s |  |
| `minority` | 1875526345 | 31,522 | 30,039 | 3.0 s |  |
| `moving-disk-5` | 754582654 | 34,376 | 29,588 | 3.1 s |  |
| `moving-disk` | 2404984861 | 35,653 | 30,339 | 3.1 s |  |
| `next-bad-disk-5` | 1779155936 | 32,817 | 30,883 | 3.0 s |  |
| `next-bad-disk` | 4045194456 | 26,317 | 24,931 | 3.0 s |  |
| `old-disk-and-blackout` | 3037492352 | 25,271 | 24,044 | 3.0 s |  |
| `one-view` | 1785128300 | 28,820 | 27,394 | 3.1 s |  |
| `overload` | 1047511211 | 99,671 | 48,883 | 3.0 s |  |
| `queued-bad-disk-and-blackout` | 1081720651 | 8,580 | 8,338 | 2.9 s |  |
| `queued-clients` | 846981456 | 7,036 | 6,127 | 3.0 s |  |
| `queued-restarts` | 276219605 | 7,753 | 7,005 | 2.0 s |  |
| `replaced` | 1735845416 | 19,161 | 18,162 | 3.1 s |  |
| `reserve-bad-disk-and-blackout` | 3542253074 | 18,251 | 15,357 | 3.0 s |  |
| `reserve-chaos` | 3709583108 | 13,378 | 10,739 | 3.0 s |  |
| `reserve-replicas` | 3372386854 | 20,541 | 15,743 | 3.0 s |  |
| `reserve-upgrade` | 1948412262 | 10,613 | 8,879 | 0.0 s |  |
| `restarts` | 2165379407 | 25,208 | 20,056 | 3.0 s |  |
| `resubmission-5` | 454799299 | 37,335 | 20,388 | 3.4 s |  |
| `resubmission` | 2841135883 | 37,367 | 20,420 | 3.5 s |  |
| `retention` | 2587309005 | 35,432 | 5,852 | 3.1 s |  |
| `rotation` | 1701925249 | 19,601 | 18,654 | 3.0 s |  |
| `second-thread` | 620260831 | 154,437 | 107,669 | 3.2 s |  |
| `slack-after-5s` | 1153746284 | 12,714 | 12,027 | 3.0 s |  |
| `slack` | 2296147528 | 7,184 | 6,855 | 3.0 s |  |
| `slice` | 1816294294 | 3,710 | 3,433 | 3.1 s |  |
| `sql-bad-disk-and-blackout` | 1943445318 | 9,224 | 8,883 | 3.1 s |  |
| `sql-chaos` | 1796797442 | 5,605 | 5,123 | 0.2 s |  |
| `sql-flipped-bit` | 4126632511 | 8,892 | 8,490 | 3.0 s |  |
| `sql-forgotten-aborts` | 3663341298 | 13,922 | 11,538 | 3.2 s |  |
| `sql-hung` | 2601975569 | 9,330 | 8,828 | 3.2 s |  |
| `sql-long-absence` | 1735226350 | 15,276 | 6,841 | 3.0 s |  |
| `sql-moving-disk` | 498840346 | 11,439 | 10,333 | 3.1 s |  |
| `sql-restarts` | 3886705515 | 8,239 | 7,461 | 3.0 s |  |
| `sql-resubmission` | 2587838191 | 12,565 | 6,434 | 3.3 s |  |
| `sql-steps-chaos` | 3531887015 | 6,794 | 6,130 | 1.1 s |  |
| `sql-steps-clients` | 1974414041 | 7,114 | 6,117 | 0.3 s |  |
| `sql-steps-restarts` | 3275110827 | 8,135 | 7,539 | 3.0 s |  |
| `sql-unsent` | 459574528 | 8,881 | 6,794 | 3.0 s |  |
| `sql-upgrade` | 941624817 | 4,573 | 4,380 | 3.1 s |  |
| `sql-vandal` | 1245770516 | 11,653 | 10,971 | 3.2 s |  |
| `stalls` | 638277207 | 29,669 | 28,099 | 3.0 s |  |
| `steps-bad-disk-and-blackout` | 3668701345 | 18,668 | 18,127 | 3.0 s |  |
| `steps-chaos` | 749558422 | 14,339 | 12,302 | 3.0 s |  |
| `steps-clients` | 81282493 | 14,852 | 12,811 | 3.0 s |  |
| `steps-minority` | 595139887 | 20,413 | 19,887 | 3.1 s |  |
| `steps-restarts` | 3169239634 | 14,052 | 12,940 | 3.0 s |  |
| `stuck` | 943172558 | 28,346 | 14,775 | 3.3 s |  |
| `two-bad-disks-5` | 1321548155 | 40,984 | 34,355 | 3.1 s |  |
| `two-bad-disks-and-blackout-5` | 3495152501 | 40,736 | 33,936 | 3.1 s |  |
| `unsent-5` | 361775479 | 28,199 | 21,899 | 3.0 s |  |
| `unsent` | 3804473528 | 26,166 | 20,455 | 3.0 s |  |
| `upgrade-5` | 2190956237 | 22,144 | 17,673 | 3.0 s |  |
| `upgrade-and-back` | 951991268 | 30,839 | 25,226 | 3.0 s |  |
| `upgrade` | 435570009 | 4,408 | 4,237 | 2.9 s |  |
| `vandal-5` | 3514046383 | 35,359 | 32,631 | 3.1 s |  |
| `vandal` | 1957985166 | 35,744 | 33,025 | 3.1 s |  |

## Controls

As a control, the scenario that is now `old-disk-and-blackout` was run on code that trusted a restarted disk
unless someone contradicted it: 108 transactions got two outcomes (commit dafe83f, seed 1061632690).
A hung handler's lock counts as held until another transaction takes its key. With `Evict` withheld from the stores, `hung` and
`sql-hung` reported all 40 such locks, each held for 10 s (seeds 1352935674 and 1756679835).

The scenarios in [the first table](../verify/audit/README.md#method) were also run against 42e4503, from before participants stood in for an acceptor, with the audit's own store and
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

The libraries' rules were tried with three bugs in one build of 7f4ca41 (`libraries-agents`, seed 3906338339).

| bug | violations |
| --- | --- |
| the agent takes an application's `ROLLBACK` for `COMMIT` | 703 `exactly-once`, 596 `saw-what-commits` |
| the Python library says *refused* when it loses its agent after an `announce` | 3 `error-is-final` |
| the lease lasts four seconds | **none.** No lock lasted over 3.3 s, probably because the server ends an idle session by itself. Finding 21 shows that the rule can fire. |

### The faults behind the known bugs

At df0bf7a the audit found no wrong answer, though dozens of ways to one were there. So it was widened, and each new scenario was run on that commit's code.

| scenario at df0bf7a | seed | violations | bug |
| --- | --- | --- | --- |
| `restored-store` | 196408918 | 95 `one-outcome`, 7 `exactly-once` | core-1 |
| `restored-store-5` | 2015686569 | 119 `one-outcome`, 30 `exactly-once` | core-1 |
| `far-restored-store` | 1729348840 | 152 `one-outcome`, 66 `exactly-once` | core-1 |
| `sql-restored-store` | 4128602221 | 93 `one-outcome`, 10 `exactly-once` | core-1 |
| `emptied-store` | 2788656636 | 334 `one-outcome` | core-1 |
| `emptied-store-5` | 1017522849 | 313 `one-outcome` | core-1 |
| `restored-store-and-groups` | 1941341591 | 303 `one-outcome` | core-1 |
| `restored-past-retention` | 3348317894 | 18 `one-outcome`, 18 `exactly-once` | core-3 |
| `doubled-store` | 1641058886 | 128 `one-outcome`, 1,391 `one-commit`, 2,743 `exactly-once` | part-1 |
| `doubled-store-and-groups` | 2048943259 | 5,988 `exactly-once` | part-1 |
| `copied-store` | 250941889 | 122 `one-outcome`, 1,309 `one-commit`, 2,549 `exactly-once` | check-1 |
| `joined-careless` | 4157170516 | 8 `saw-what-commits` | join-1 |
| `joined-grpc` | 312249556 | 4 `saw-what-commits` | join-2 |
| `joined-events` | 3187208410 | 268 `published-if-committed`, 3 `in-key-order` | join-11, join-13 |
| `joined-locks` | 1444495988 | 12 `never-oversold` | sql-5 |
| `reserve-unplugged` | 1081986282 | 535 `result-in-time` | outside-2 |
| `sql-unplugged` | 2349634054 | 149 `result-in-time`, on a starved machine | outside-2 |
| `sql-schema` | 547769522 | 25 `locks-freed`, for up to 52 s | sql-16 |
| `sql-unsafe-servers` | 1394952388 | 1,440 `safe-vote` | sql-6, record-3 |
| `replace-interrupted` | 3584386933 | a serving acceptor stopped | ops-1 |
| `chart-lost-volume` | 1434889854 | 241 `locks-freed`, 320 `answered` | disk-1 |
| `clocks` | 3762305352 | 6,443 `retained` | core-12 |
| `steps-clocks` | 1490651227 | 11,071 `retained` | core-12 |
| `stalls-in-overload` | 4138451227 | 557 `waits-a-second` | time-13 |

The others passed there, so bugs were put into a copy.

| bug | scenario | seed | violations |
| --- | --- | --- | --- |
| the PostgreSQL stores do not wait for the standby | `sql-failover` | 2781002831 | 82 `exactly-once`, 27 `nothing-lost` |
| the MariaDB store overlooks its standby | `mariadb-failover` | 3817710570 | 1,149 `exactly-once` |
| the reservation store cancels a commit that fails | `reserve-schema` | 3572879597 | 33 `exactly-once` |
| a handler's `COMMIT` goes through | `sql-unruly` | 3171807160 | 35 `exactly-once` |
| a used ticket is admitted | `joined-careless` | 2225355196 | 45 `ticket-once` |
| a payload is logged | the same | | 1 `kept-secret` |
| `abort` always says *aborted* | `abort-and-tx` | 1604042922 | 63 `one-outcome` |
| `add` cannot be run again | `groups-interrupted` | 3559289317 | `keeps-running` |
| an acceptor never tries its disk again | `full-disks` | 985679758 | `keeps-running`, 10 `answered` |
| a packet with a bad seal causes a panic | `forged-packets` | 2580652312 | 7 `keeps-running` |
| acceptors do not warn of what they have no record of | `every-disk-old` | 521139279 | 252 `split-is-logged` |
| the same | `every-disk-old-and-late` | 1603588582 | 287 `split-is-logged` |
| clients use only the first group | `group-down` | 1641985386 | `commits-again` |

`forged-packets` did not notice a milder bug, in which a forged packet moved the window for replays. `reserve-schema` needed three tries at a bug and a longer lock before it caught one.
A scenario that changed a column's type under the libraries did not show lang-2 at df0bf7a, so it was not kept. `chart-bad-disk-and-blackout` has caught nothing yet.
`every-disk-old` first had two blackouts. That gave 162 changed outcomes that no log named (seed 39282437), as the guarantees concede for a lookup after a further restart, so it now has one.

### After those bugs were fixed

All 36 new scenarios, and eleven of the older ones, were run once or more on commits up to 2eb5e1b, while the fixes were going in. They had five cores of a busy machine, and those without a
database ran at 200 or 300 transactions a second. This was not the whole audit. [The list](../verify/audit/promises.md) has the promises by id.

| promises | result |
| --- | --- |
| T13, and with it O1, S1 and S3 to S6 | Broken by a copy of a store beside its original: [check-1](bugs/check-1-a-copy-served-beside-its-original.md). A second, empty store was turned away. |
| D15, and with it D2 and P4 | Broken in `chart-lost-volume`, with locks held for 9 s: [core-10](bugs/core-10-a-group-begun-on-empty-volumes.md). |
| P4, for lookups | Missed by 4 ms in `force`, and since fixed: [check-3](bugs/check-3-a-lookup-behind-undecidable-ones.md). |
| O16 | MariaDB listed a part that nobody began, since fixed: [check-2](bugs/check-2-mariadb-lists-a-part-that-nobody-began.md). |
| D6 | Held, in that every change was logged. But with every disk old, about 300 outcomes changed in each run, and with a late service 14 parts were split. That is core-8. |
| D11 | The formats have changed, so builds up to df0bf7a are refused, and do not mix. |
| T5 | Held. Up to 20 waits in a run needed the missing acceptor, each after a store had contradicted itself. |
| T9 | Held. `final-no`, which asks for more, failed three times in one run of `sql-unruly` (seed 1125756652). In the one that was traced, a repeated prepare timed out for a part that was held. |
| L4, S2, S6, T2 | Missed their times when three or more scenarios shared those cores, mostly with MariaDB. The scenarios passed with fewer beside them. |
| A2, A4, A5, C2, C3, C6, C7, D3, D10, D13, L3, O2, O3, O7, O12, O14, O19, O20, T10 | The scenarios that try them hardest were not run. |
| D9, L1, L2 | Not checked by the audit. |
| the others | No rule was broken. |

### The whole audit at 80f1a25

All 145 scenarios ran once, with fresh seeds, in 15 minutes on one machine of 32 cores. **133 passed and 12 failed.** Of 2,628,404 commits, the only wrong answers were check-1's and core-8's.
Some twenty ran at once, so the load average was mostly 250 to 370. In those that passed, the slowest lock took 3.8 s and the slowest answer 4.2 s once P4's conditions were met.
2,890 lookups waited for a bad disk, and 16 for a service that does not exist. The last column is the same seed on a quieter machine, which undoes no failure.

| failed | seed | violations | why | again |
| --- | --- | --- | --- | --- |
| `copied-store` | 241392438 | 2,654 `exactly-once`, 1,466 `one-commit`, 6,160 `saw-what-commits`, 1,441 `result-kept`, 12 `error-is-final` | check-1 | not run |
| `libraries-applications` | 569138525 | 658 `answered`, 1 `commits-again` | lang-12, on a starved machine. Four of the late answers were TypeScript's. | 3 `answered`, all threaded Python's |
| `libraries-agents` | 2046774084 | 1,044 `answered`, 1 `commits-again` | The same, with none of TypeScript's. | stopped unfinished |
| `libraries-databases` | 696105314 | 617 `answered` | The same, with two. | passed |
| `libraries-chaos` | 422800659 | 111 `answered`, 2 `commits-again` | The same, with none. Python with asyncio also committed nothing in one calm. | passed |
| `libraries-bad-disk-and-blackout` | 3030714994 | 16 `answered` | The same, with none. | passed |
| `force` | 2977623686 | 1 each of `keeps-running`, `locks-freed` and `exactly-once` | 118 orders worked. One was refused with "run this again", and the audit's 30 s ended before it did, so that part was still held. Why it was refused was not traced. | passed |
| `joined-restarts` | 11343254 | 84 `result-kept`, 48 `result-in-time`, 158 `stalls-cost-time` | The audit's proxy spent 90 s looking for the senders of packets, and meanwhile kept the services from two acceptors. When it had caught up, results came. | passed |
| `groups-interrupted` | 1147131708 | 1 `keeps-running` | The script waits for group 1. But `add`, if killed among its writes, leaves a folder and takes the next number. It failed twice more under that load, once with seed 1914004506. | passed |
| `sql-schema` | 810036803 | 1 `result-in-time` | 5.18 s, while a database's threads queued for a processor 18 s a second. | passed |
| `vandal-5` | 719326206 | 5 `stalls-cost-time` | Refused as *busy*, on a starved machine. | passed |
| `stalls-in-overload` | 3553128443 | 3 `waits-a-second` | The two that were traced had waited 1.3 s, been refused, and been submitted again. The rule times only the second call. | passed |

| promises | result |
| --- | --- |
| T13, and with it O1, S1 and S3 to S6 | Broken by a copy of a store beside its original: [check-1](bugs/check-1-a-copy-served-beside-its-original.md). |
| A4 and A5, and with them P3's last sentence and P4's answers | Missed their times in the libraries: [lang-12](bugs/lang-12-threaded-python-collapses.md). No lock was late, and no answer wrong. |
| D6 | Held, in that every change was logged. But 7 outcomes changed in `every-disk-old` (seed 1928074216), and 25 with a late service (2200784678). That is core-8, and breaks P2. |
| D11 | Builds up to df0bf7a are refused, and do not mix. So `…upgrade…` went from this commit to itself. |
| L4, S3, S6 | Missed their times in `vandal-5`, `sql-schema` and `joined-restarts`, through the machine or the proxy. |
| D7, O8, O11 | A rule failed once for each, as above. None is shown to be broken. |
| D9, L1, L2 | Not checked by the audit. |
| the others | No rule was broken. That includes D15 and O16, which were before. |

### The whole audit at 8a404a7c

All 151 scenarios ran once, with fresh seeds, in an hour. Five to seven shared eight cores, which other tests used too for part of that time. **125 passed and 26 failed.**
Of 2,494,242 commits, none gave a wrong answer or lost data, and `every-disk-old…` changed no outcome. In those that passed, the slowest lock took 4.0 s and the slowest answer 4.97 s once P4's conditions were met.
The second half ran with [the proxy's fix](#changes-to-the-checkers).

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `reserve-replicas` | 3890018552 | 2 `locks-freed`, 3 `answered` | [check-21](bugs/check-21-acceptors-duel-over-slow-services.md), which was new |
| `minority-and-service` | 280344927 | 83 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md) |
| `long-absence` | 3821023557 | 518 `no-needless-wait` | The same, with locks held for 42 s. Here and in the next three, one transaction was traced. |
| `agent-long-absence` | 317754716 | 225 `no-needless-wait` | The same. |
| `agent-unsent` | 486683860 | 512 `no-needless-wait` | The same. |
| `reserve-chaos` | 3153713132 | 143 `no-needless-wait`, 32 `stalls-cost-time`, 1 `lease-ends` | The same, and a starved machine. |
| `libraries-applications` | 678628202 | 428 `answered` | [lang-12](bugs/lang-12-threaded-python-collapses.md), on a starved machine. Of 158 lookups that took over 5 s, 137 were threaded Python's. |
| `libraries-agents` | 4069999060 | 452 `answered` | The same, for up to 18 s. |
| `libraries-databases` | 1459946555 | 735 `answered` | The same. |
| `libraries-chaos` | 3078060385 | 13 `answered` | The same. |
| `libraries-bad-disk-and-blackout` | 2702796236 | 9 `answered` | The same. |
| `sql-unplugged` | 4163120676 | 153 `locks-freed`, 113 `answered`, 100 `result-in-time`, 4 `lease-ends`, 2 `no-such-service` | MariaDB's threads queued for a processor 11 to 16 s a second, and it ran out of connections. Locks lasted up to 17 s. That seed passed at 8257e4c9, with more CPU. |
| `joined-events` | 1832423218 | 1 `locks-freed`, 2 `result-in-time` | MariaDB starved likewise. The lock lasted 5.07 s. |
| `sql-steps-retention` | 1771011977 | 18 `result-in-time`, 23 `stalls-cost-time` | The same. |
| `sql-upgrade` | 4271467087 | 1 `result-in-time` | The same. |
| `sql-steps-chaos` | 326287842 | 1 `lease-ends` | The same, by under a millisecond. |
| `mariadb-failover` | 3118252445 | 437 `stalls-cost-time` | Refused as *busy*, on a starved machine. |
| `sql-vandal` | 2654635319 | 14 `stalls-cost-time` | The same. |
| `reserve-unplugged` | 1141369560 | 11 `stalls-cost-time` | The same. |
| `steps-retention` | 2580123237 | 37 `stalls-cost-time` | The same. |
| `vandal` | 936290299 | 89 `stalls-cost-time` | The same. |
| `far-chaos` | 3063698975 | 96 `stalls-cost-time` | The same. |
| `steps-restarts` | 2101892381 | 60 `fair-refusal`, 80 `stalls-cost-time`, 10 `result-in-time`, 10 `result-kept` | The audit's proxy spent half a minute looking for the senders of packets. |
| `force` | 708734998 | 1 `keeps-running`, 493 `stalls-cost-time` | The starved audit took 27 s to read its record, and ran out of time. Every part was then forced. |
| `sql-schema` | 1044678433 | no verdict | The audit got no connection to MariaDB, and panicked. At 8257e4c9 that seed showed [check-22](bugs/check-22-maintenance-of-two-tables-takes-every-connection.md). |
| `crowd-5` | 1286771365 | 1 `keeps-running` | No sole coordinator showed within 30 s, on a starved machine. That was not traced. |

Then 22 scenarios were added, and each ran on that commit or on 8257e4c9. Four broke a promise, and the other 18 passed, three of them after a mistake in the script was mended.

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `sql-every-disk-old` | 3903749088 | 6 `one-outcome`, 2 `exactly-once` | [core-8](bugs/core-8-more-than-f-old-disks.md), though a service that had applied them was up. Of three that were traced, two were logged as aborted before it could answer. The third was told *aborted* 50 ms after another acceptor had disputed it, which looks like core-62. Three runs at 8257e4c9, which has that fix, changed no outcome. |
| `joined-schema` | 3646808143 | 27 `locks-freed`, 42 `result-in-time`, 5 `keeps-running` | [check-22](bugs/check-22-maintenance-of-two-tables-takes-every-connection.md), which was new |
| `slow-recoveries` | 1535663079 | 74 `locks-freed`, 29 `answered` | check-21, for which it was written. That seed passes with the fix, at 6fae6f02. |
| `force-and-groups` | 2640061222 | `retire` did not end | [check-20](bugs/check-20-a-lookup-holds-up-a-retirement.md), which was new. For a while the script stopped its clients first, to get as far as the opposite orders. All of those were refused. |

| control, at 37e5cfb | seed | violations | bug |
| --- | --- | --- | --- |
| `resumed` | 185869317 | 18 `one-outcome`, 18 `exactly-once` | core-5 |
| `force-and-groups` | 4181919209 | 183 `one-outcome`, 18 `exactly-once` | ops-8 |
| `reserve-claims` | 2956137028 | 958 `locks-freed`, 479 `exactly-once` | sql-52 |
| `sql-steps-heedless` | 1891103886 | 335 `saw-what-commits`, 213 `one-commit` | planted: the client forgets a step that failed |

| promises | result |
| --- | --- |
| P4 | Broken by check-21, while a service is slow. Missed on a starved machine in `sql-unplugged` and `joined-events`. |
| T12 | Broken in PostgreSQL by check-22. |
| D7 | Broken by check-20, after a majority of disks are lost. |
| D6, and with it P1 and P2 beyond F disks | Broken once, in `sql-every-disk-old`. |
| O14 | Broken by check-10, in five scenarios. |
| A4, A5 | Missed their times: lang-12. No lock was late, and no answer wrong. |
| L4, S2, S3, S6, T2 | Missed their times on a starved machine. |
| O11, O12, O20 | A rule failed once for each, as above. None is shown to be broken. |
| D11 | `…upgrade…` went from this commit to itself. |
| D9, L1 | Not checked by the audit. |
| the others | No rule was broken. That includes T13, which was before. D1 now has a snapshot of memory, D5 a retirement, S7 its second sentence, and T7 `Claim` and `Run`. |

### The whole audit at 35abaa46

All 173 scenarios ran, 12 to 20 at a time on 32 cores, which was too many: the load was mostly between 300 and 460. **127 passed and 46 failed,** with 2,811,148 commits in all.
**One transaction was split,** with every disk old (core-8). No other answer was wrong. In those that passed, no lock took over 4.6 s and no answer over 5 s.
`joined-careless`, `joined-grpc`, `joined-schema`, `replaced`, `replace-interrupted` and the three `every-disk-old…` without SQL were among them.

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `sql-every-disk-old` | 3847224162 | 1 `exactly-once`, 1 `one-outcome` | [core-8](bugs/core-8-more-than-f-old-disks.md). The only service that had applied it was up, on a starved MariaDB, and seems not to have answered within the 0.8 s that it gets. The abort was told 1.1 s after the restart, and a warning named it. |
| `slow-recoveries` | 3222609040 | 2 `answered`, 3 `locks-freed` | [check-40](bugs/check-40-slow-stores-stand-in-too-late.md), which was new |
| `chart-lost-volume` | 2670065612 | 1 `fair-refusal` | [check-41](bugs/check-41-a-refusal-blames-a-majority-that-is-up.md), which was new |
| `minority-and-service` | 2566723759 | 142 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md) |
| `sql-long-absence` | 736254297 | 30 `no-needless-wait` | Probably the same, with locks held for 45 s. |
| `agent-unsent` | 3506171897 | 470 `no-needless-wait` | check-10. Here and in the next two, one transaction was traced. |
| `chaos-and-restores` | 432270637 | 2 `no-needless-wait` | The same. |
| `chaos-5` | 1535280491 | 2 `no-needless-wait` | Much the same, though the service died just after its vote. |
| `long-absence-5` | 1050646832 | 1 `answered` | Probably [record-8](bugs/record-8-lookups-wait-with-a-majority-up.md). Of the three acceptors in reach, two had been away and one had an old disk. |
| `libraries-applications` | 414520479 | 719 `answered`, 1 `commits-again` | [lang-12](bugs/lang-12-threaded-python-collapses.md), on a starved machine. Threaded Python left its calls unanswered, and lookups took up to 18 s. |
| `libraries-agents` | 2713568212 | 492 `answered`, 1 `commits-again` | The same. |
| `libraries-databases` | 3252333290 | 956 `answered` | Probably the same. |
| `libraries-chaos` | 2268689685 | 289 `answered` | Probably the same. |
| `libraries-bad-disk-and-blackout` | 1389883195 | 37 `answered` | Probably the same, but the first late answer was TypeScript's. |
| `steps-chaos-and-bad-disks` | 2592945525 | 1 `result-in-time` | Probably [check-46](bugs/check-46-await-waits-like-a-lookup.md). A call that waits for the services returned 7.5 s after every service had applied its part, and 0.5 s after a missing acceptor came back. The calls around it took under 2 s. That seed did not show it a second time. |
| `force` | 462492303 | 11 `answered`, 1 `keeps-running`, 3 `locks-freed`, 4762 `stalls-cost-time` | The starved audit took 78 s over one round of 146 orders. Two were refused, for a reason that was not traced, and it had no time to repeat them. Their three parts were still held at the end. |
| `force-and-groups` | 99081149 | 1 `keeps-running` | The audit took over 30 s to read its record. `retire` ended under load, no opposite order was taken, and every lock was released. |
| `resumed` | 409199223 | 1 `exercised` | The acceptor had closed a file since each of four snapshots, so none could be put back. A second run with that seed put two back, and passed. |
| `sql-steps-restarts` | 3736160555 | 105 `fair-refusal`, 70 `stalls-cost-time` | The audit's proxy spent two seconds in each second looking for the senders of packets. |

We put the other 27 down to the machine, from the delays that their reports give. That is a judgement, and does not show that they keep their times.

- In 18 a database server's threads queued for a processor by 7 to 36 s a second, and locks lasted up to 20 s: `sql-steps-retention` (3938384951), `sql-bad-disk-and-blackout` (3972055887), `sql-moving-disk` (1721515054), `sql-forgotten-aborts` (509809444), `sql-upgrade` (1946163058), `sql-vandal` (1417995561), `sql-steps-chaos` (4114638070), `sql-steps-clients` (4175488031), `joined-restarts` (107992984), `sql-replicas-clocks` (3987988314), `joined-events` (2774105623), `sql-schema` (275554270), `mariadb-failover` (1092223859), `sql-replicas-and-bad-disks` (3542707378), `sql-steps-heedless` (1831983294), `sql-unplugged` (2825949514), `sql-replicas` (2485690586), `sql-replicas-restarts` (3580301202).
  To test that judgement, `sql-bad-disk-and-blackout`, `sql-schema` and `sql-replicas-restarts` ran once more with their seeds, at a load of about 80. All three passed, and they still count as failures.
- Nine only refused work: `restored-past-retention` (1670538465), `upgrade-and-back` (669078131), `clocks` (432130013), `steps-clocks` (3807006807), `restored-store-5` (4099344325), `emptied-store-5` (931715389), `agent-vandal` (1290911121), `vandal` (2695414420), `vandal-5` (595858865).
  In `upgrade-and-back`, `emptied-store-5` and `sql-vandal`, one call that allowed under 7 ms was told that there was no majority. That was not traced.

| promises | result |
| --- | --- |
| D6, and with it P1, P2 and O1 beyond F disks | Broken once, by core-8. |
| P4 | Broken by check-40, and for one lookup probably by record-8, which breaks D2 too. Missed with starved databases, and in `force`. |
| O12 | Broken by check-41. Its rule also failed in four starved runs. |
| O14 | Broken by check-10, in five scenarios. |
| A4, A5 | Missed their times, and twice threaded Python committed nothing for five seconds (P3): lang-12. |
| S6 | Missed its time once with no cause found, and with starved databases. |
| L4, S2, S3, T2, T12 | Missed their times on a starved machine. |
| O11 | Not shown in full, since `force` did not reach its end. `last-resort` held. |
| D11 | `…upgrade…` went from this commit to itself. |
| D9, L1 | Not checked by the audit. |
| the others | No rule was broken. That includes D7, which was before. |

### Its failures again, at 13bc0df0

**The load was processor time.** A scenario takes about two cores, one with MariaDB 3.5, and one with replicas on MariaDB over four, with peaks of six. So twenty at once wanted some 50 cores of 32.
A starved MariaDB has up to 40 threads in the queue, which makes up much of the load average. The audit's own processes take most of the rest, and the acceptors a tenth to a third. Syncs took under 0.3 s in the failures that were read again.

The 27 ran again with their seeds, two at a time on six cores of a busy machine. Eighteen passed. That still starved the others, so those nine ran once more, alone and with the mended audit. No run gave a wrong answer.

| scenarios | two at a time | alone | verdict |
| --- | --- | --- | --- |
| the 18 not named here | passed | | the machine |
| `sql-vandal`, `vandal-5` | refused work as *busy* | passed | the machine |
| `vandal`, `agent-vandal` | also took up to 5.6 s, after a restart with an acceptor away | passed, in 3.2 s | the machine |
| `sql-schema` | two results took 5.2 s, and one lease 3.25 s | passed | the machine |
| `joined-events`, `sql-replicas-clocks` | the audit panicked, since MariaDB had no connection left for it | passed | the machine, and the audit |
| `sql-unplugged` | locks and answers took over 5 s, 111 times | **one lock took 5.17 s** | not settled |
| `sql-replicas-and-bad-disks` | one lock took 5.18 s | **one piece of work was open for 3.62 s** | not settled |

The last two fill six cores by themselves, and MariaDB's threads queued for 18 and 19 s a second when they failed. That lock looks like [check-40](bugs/check-40-slow-stores-stand-in-too-late.md): an acceptor was away, and the ballots waited for a slow store.

- **The late call** of `steps-chaos-and-bad-disks` is most likely [check-46](bugs/check-46-await-waits-like-a-lookup.md), which is new.
- **The three calls under 7 ms** that were told of no majority were calls of `Begin`, which says so after 200 ms of silence, as P3 allows. Two came within 0.6 s of each other in different scenarios, just as `force` answered late, which points to a stall of the machine. The audit excuses only one of 500 ms.
- **`force`, `force-and-groups`.** The audit's operator read the whole record for each look, gave its orders one by one, and gave up after 30 s without looking again. That recurred on two cores, where all 100 orders were taken and every lock was released.
  On six cores and with quicker reading both passed, and none of 356 orders that were due was refused. Why two were refused at 35abaa46 is not known, since the record is gone. An order may take one second there, and they took half of that on average.
- **`resumed`, `sql-steps-restarts`** passed with the mended audit.

### The whole audit at 335b50f7

All 173 scenarios ran once with fresh seeds, about nine at a time on 32 cores, beside other tests. **163 passed and 10 failed,** with 2,974,063 commits in all.
**No answer was wrong, and no transaction was split.** In those that passed, no lock took over 3.7 s and no answer over 3.8 s.
The four `…every-disk-old…`, both `force…`, `chart-lost-volume`, `steps-chaos-and-bad-disks`, `sql-unplugged` and `sql-replicas-and-bad-disks` were among them.

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `long-absence-5` | 1915662764 | 4 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). Two acceptors were away, and a service had died before its vote. Locks were held for 42 s, until it returned. |
| `agent-long-absence` | 2848117986 | 271 `no-needless-wait` | The same, in each of 40 transactions. |
| `sql-long-absence` | 2750860152 | 10 `no-needless-wait` | The same, in each of two. |
| `minority-and-service` | 4247632576 | 81 `no-needless-wait` | The same, in 24. In one of them the service died 92 ms after a vote that seems not to have arrived. |
| `libraries-applications` | 1568440362 | 400 `answered` | [lang-12](bugs/lang-12-threaded-python-collapses.md). Here and in the next four, every late answer was threaded Python's. Lookups took up to 18 s. |
| `libraries-agents` | 1955418795 | 514 `answered` | The same. |
| `libraries-databases` | 4023842040 | 457 `answered` | The same. |
| `libraries-chaos` | 1387513038 | 43 `answered` | The same. |
| `libraries-bad-disk-and-blackout` | 1554520558 | 18 `answered` | The same. |
| `sql-schema` | 1865755570 | 4 `lease-ends` | Work in MariaDB was open for up to 3.57 s, all within four seconds. The server's threads were queueing for a processor by 15 to 19 s a second. It missed in that way at 13bc0df0 too. That seed passed when run again afterwards, and it still counts as a failure. |

| promises | result |
| --- | --- |
| P1, P2, P3 | Kept. |
| P4, D2 | Kept, but for threaded Python's lookups. The rules excuse 3,135 more that waited for a bad disk, as in [record-8](bugs/record-8-lookups-wait-with-a-majority-up.md). |
| O14 | Broken by check-10. |
| A4 | Its time limit was missed, in front of the agent: lang-12. Locks were freed in time. |
| S2 | Missed by up to 0.57 s, on a starved MariaDB: [check-50](bugs/check-50-a-lease-ends-late-on-a-starved-server.md). |
| D6, O11, O12, S6 | Kept, unlike at 35abaa46. What is open of core-8 did not show. |
| D11 | `…upgrade…` went from this commit to itself. |
| D9, L1 | Not checked by the audit. |
| the others | No rule was broken. |

The protocol and the SQL stores have had further fixes since, which this run did not see.

### Part of the audit at ff65a7bc

After those fixes, 45 scenarios ran once with fresh seeds, five to ten at a time on 32 cores. **44 passed and one failed.** No answer was wrong, and no transaction was split.
In those that passed, no lock took over 3.6 s and no answer over 3.9 s.

They were `mariadb-failover`, every `joined-…`, the four `…every-disk-old…`, both `force…`, both `replace…`, both `slow-…`, `resumed`, `chaos`, `stuck`,
and every `sql-…` but `sql-long-absence`, `sql-upgrade`, `sql-replicas-clocks` and `sql-steps-retention`. `sql-schema` passed. Those that fail for check-10 or lang-12 were left out.

`mariadb-failover` (seed 2656546951) broke `stalls-cost-time` (L2, L4) 33 times. Calls were refused as *busy* in the seconds before the failover.
The store had run out of connections, only about 50 of 200 transactions a second were committing, and the server's threads queued for a processor by 7 to 8 s a second.
It broke the same rule at 8a404a7c, and passed at 335b50f7. It is [check-51](bugs/check-51-a-slow-server-costs-transactions.md). Whether the extra round trip of [sql-212](bugs/sql-212-a-read-only-primary-kept-its-connections.md) had a part in it was not measured.
The seed was later run once, alone, at e1cd6f65, and passed, which does not show that the bug is gone.

### Part of the audit, from 5460b529 to 39a453c0

A tester who had written none of the code ran 58 scenarios with fresh seeds, and 18 runs of new ones, on a very busy machine. The new ones, which are not in the repository, had replacements in a row, storms of database crashes, and escrow.
**69 passed and seven failed,** with about 1.16 million commits. No answer was wrong, by the audit or by a second checker that the tester wrote. Two failed for check-10, two for lang-12, and one for [core-91](bugs/core-91-an-old-abort-waits-for-a-service.md).
Both `sql-schema` and `joined-schema` failed for [check-52](bugs/check-52-idle-connections-filled-a-server.md), which was new and has been fixed. Six of the new runs at first broke `honest-answer`, which did not know escrow's true "sold out". Their records pass once it does, and are counted as passes.

### The whole audit at 8dd6dd6e

All 173 scenarios ran once with fresh seeds, about ten at a time on 32 cores, beside a run of the lab. **163 passed and 10 failed,** with 3,046,915 commits in all. None was run again.
**No answer was wrong, and no transaction was split.** That second checker, which judges outcomes and data, agreed on all 173 records.
In those that passed, no lock took over 3.8 s and no answer over 4.99 s, apart from the waits that the rules excuse.

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `joined-schema` | 4199509685 | 11 `locks-freed` | [check-53](bugs/check-53-the-identity-waited-for-maintenance.md), which was new. A replica on MariaDB died while every table was being optimized, and its parts stayed held for 5.0 to 6.4 s. See below. |
| `long-absence` | 510143530 | 411 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). In each of 66 transactions an acceptor was away, and a service had died before its vote. Locks were held for 43 s, until it returned. |
| `long-absence-5` | 2265021296 | 670 `no-needless-wait` | The same, in 109, with two acceptors away. |
| `minority-and-service` | 3941308156 | 80 `no-needless-wait` | The same, in 26, for up to 10.6 s. |
| `chaos-5` | 1791502753 | 3 `no-needless-wait` | Taken for check-10, though the service went down *after* its vote. Two acceptors were cut off, and another service voted only at the deadline. One transaction took 5.3 s, and committed as soon as they were all back. |
| `libraries-applications` | 1986680488 | 73 `answered` | [lang-12](bugs/lang-12-threaded-python-collapses.md). Here and in the next four, every late answer was threaded Python's. Some calls had none after 18 s. |
| `libraries-agents` | 3774233735 | 48 `answered` | The same. |
| `libraries-databases` | 1748317968 | 163 `answered` | The same. |
| `libraries-chaos` | 61373275 | 60 `answered` | The same. |
| `libraries-bad-disk-and-blackout` | 877594897 | 5 `answered` | The same. |

In `joined-schema` every acceptor was up. The other replica learned six of the outcomes 3.4 s after the death, and five after 4.9 s, and took 1.1 s more to apply each batch. Its log says that two reviews gave way to the maintenance.
The server had connections to spare, and queued for a processor by at most 2.3 s a second until the last moment, so this does not look like check-50 or check-52.
It has since been fixed. After that fix, at 4c2673fa, that seed passed in `joined-schema`, `sql-schema`, `mariadb-failover` and `sql-restored-store`, where the slowest lock took 4.0 s. The other scenarios were not run again.

| promises | result |
| --- | --- |
| P1, P2, P3 | Kept. |
| P4, D2 | Missed in `joined-schema`, and by threaded Python's lookups. The rules excuse 3,128 more lookups that waited for a bad disk, as in [record-8](bugs/record-8-lookups-wait-with-a-majority-up.md), and 15 for a service that does not exist. |
| P4, T5 | Outcomes were true. But in seven scenarios that passed, the second checker found 28 locks that outlasted five seconds of calm, some by 2.5 s. In each scenario the audit excused waits because a restored or emptied store contradicted itself: [core-14](bugs/core-14-a-contradicted-majority-waits.md). The two were not matched one by one. |
| T2, T12 | Missed in `joined-schema`: the parts were finished, but late. |
| O14 | Broken by check-10. |
| A4 | Its time limit was missed, in front of the agent: lang-12. Locks were freed in time. |
| S2, L2, L4 | Kept. Neither check-50 nor check-51 showed. |
| D6 | Kept. What is open of core-8 did not show. |
| D11 | `…upgrade…` went from this commit to itself. |
| D9, L1 | Not checked by the audit. |
| the others | No rule was broken. |

No scenario has the triggers of most of [the known issues](../README.md#known-issues), so those stay broken, whatever passed here.

### The whole audit at fa0fb13f

All 187 scenarios ran once with fresh seeds, ten at a time on 20 cores, which was too many. For the first minutes other tests shared those cores. **163 passed and 24 failed,** with 2,969,949 commits in all.
**No answer was wrong, and no transaction was split.** In those that passed, no lock took over 4.5 s and no answer over 4.2 s, apart from the waits that the rules excuse.

Some that failed on a starved machine were played once more, with the same seed, at c615e797, two to four at a time. That tells starvation from a fault. It does not undo the failure.

| failed | seed | violations | why | once more |
| --- | --- | --- | --- | --- |
| `libraries-agents` | 1817743743 | 739 `answered`, 5 `commits-again` | New: a borrowed connection was taken with no regard to headroom, so each pool filled with work that waited for another. 928b3838 fixed that. | **Failed:** 256 and 2. Commits rose from 1,449 to 4,262. Nearly all calls with no answer were gunicorn's, which looks like [lang-12](bugs/lang-12-threaded-python-collapses.md). |
| `libraries-chaos` | 2759078787 | 156 `answered` | The same. | Passed. |
| `libraries-applications` | 2766971036 | 713 `answered`, 3 `commits-again` | The same. | |
| `libraries-databases` | 529013926 | 774 `answered`, 6 `commits-again` | The same. | |
| `libraries-heedless` | 3563234750 | 317 `answered`, 4 `commits-again` | The same. | |
| `libraries-bad-disk-and-blackout` | 3272021099 | 23 `answered` | The same. | |
| `libraries-one-python-process` | 1193889657 | 405 `answered`, 3 `commits-again` | The same, and lang-12. | |
| `long-absence` | 3792796453 | 474 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). Locks were held for 42 s. | |
| `long-absence-5` | 317279452 | 322 `no-needless-wait` | The same. | |
| `sql-long-absence` | 3661868240 | 212 `no-needless-wait` | The same. | |
| `agent-unsent` | 4247235095 | 1,390 `no-needless-wait` | The same. | |
| `minority-and-service` | 2409818890 | 352 `no-needless-wait` | The same. | |
| `replace-interrupted` | 3266141632 | 11 `no-such-service`, 11 `answered` | New. After a replacement and one later restart, lookups for a service that does not exist were never answered. `causeOfDoubt` counts the new machine as restarted. [Since fixed](a-failover-is-a-start.md#left-as-it-is). | |
| `force-and-groups` | 1394953254 | 45 `answered` | Thirty ids were minted in an epoch that every disk had lost, when two of the three were already empty. No service was asked, and their lookups got no answer. P4 dates a loss against the transaction, so by its words they were due one. But an id shows only its epoch, and one from before the losses may have committed, so no answer is safe. The guarantees now say that a transaction dates from its epoch. | |
| `sql-unplugged` | 205190884 | 2 `locks-freed`, 4 `result-in-time` | [check-50](bugs/check-50-a-lease-ends-late-on-a-starved-server.md). MariaDB queued for a processor 13 s a second, and two locks took 5.5 and 6.9 s. | Passed. |
| `joined-schema` | 1483698960 | 4 `result-in-time` | Taken for check-50. Results waited for as long as a starved MariaDB optimized its tables, 6.2 s. | Passed. |
| `mariadb-failover` | 2977846328 | 1 `stalls-cost-time` | [check-51](bugs/check-51-a-slow-server-costs-transactions.md). | Passed. |
| `moving-disk` | 2296783240 | 668 `stalls-cost-time` | Refused as busy, beside the spinners of `crowd…`. | Passed. |
| `moving-disk-5` | 2179865395 | 1,101 `stalls-cost-time` | The same. | Passed. |
| `vandal` | 2014623836 | 37 `stalls-cost-time` | Refused as busy, on saturated cores. | Passed. |
| `vandal-5` | 3244913746 | 51 `stalls-cost-time` | The same. | Passed. |
| `crowd-5` | 2219276236 | `keeps-running`, `exercised` | No sole coordinator appeared within 30 s. The cause was not found. | Passed. |
| `crowd-steps` | 493304213 | The same, 2 `answered`, 6 `result-in-time` | The same. Answers took up to 5.1 s and results 5.8 s, with timers 250 ms late. | |
| `sql-replicas-clocks` | 4178503160 | `keeps-running`, `exercised` | It never began. The scenario `clocks` had deleted the build that they share, which now has its own folder. | Passed. |

Each of the 6,441 locks that lasted over five seconds was matched to its cause.

| locks | cause | promise |
| --: | --- | --- |
| 1,853 | Its own service was out. | kept |
| 1,717 | There was no majority. | kept |
| 1,457 | Another service was out, beside a bare majority that had not restarted: check-10. | breaks O14 |
| 573 | Most disks were lost. | kept |
| 432 | Another service and an acceptor were out, and another acceptor had restarted or no service was left. | kept |
| 338 | Another service was out, after a majority had restarted. | kept, as O14 is now worded |
| 69 | A restored or emptied store had contradicted its vote, with an acceptor away: [core-14](bugs/core-14-a-contradicted-majority-waits.md). These are in eight scenarios that passed. | breaks P4 |
| 2 | A starved MariaDB: check-50. | breaks P4 |

The rules also excused 2,739 lookups that waited for a bad disk ([record-8](bugs/record-8-lookups-wait-with-a-majority-up.md)), and 1,387 for a service that does not exist, after a majority had restarted.
All 77 stores that lacked a commit were refused, and no other was. None of 722 handlers that stopped halfway committed anything. `…upgrade…` went from 28b0bb78.

### Part of the audit at 21e45ddb

A second checker ran 35 scenarios once each, on 32 cores, with no change to the audit. They are the `libraries-…` scenarios and `crowd-steps`, with the seeds that had failed above;
every `reserve-…` and `joined-…` scenario, which cover the fixes since; and eleven others. **31 passed and 4 failed,** with 421,447 commits in all. **No answer was wrong, and no transaction was split.**
The scenarios that fail by check-10, `replace-interrupted` and `force-and-groups` were not run, and nothing has fixed them.

| failed | seed | violations | slowest answer, s | calls that committed | why |
| --- | --- | --- | --: | --: | --- |
| `libraries-agents` | 1817743743 | 496 `answered`, 2 `commits-again` | 18.0 | 12% | gunicorn fell behind. It had 332 of the 337 lookups that took over five seconds, and twice none of its tries committed. |
| `libraries-applications` | 2766971036 | 382 `answered`, 1 `commits-again` | 13.1 | 12% | The same, with 131 of 140. |
| `libraries-databases` | 529013926 | 41 `answered` | 3.9 | 26% | Calls with limits of milliseconds were answered after three seconds. The three that the report shows were gunicorn's. |
| `libraries-one-python-process` | 1193889657 | 116 `answered` | 18.0 | 27% | Flask's own server fell behind, with 27 of 28 such lookups. The slowest lock took 4.9 s. |

All four look like [lang-12](bugs/lang-12-threaded-python-collapses.md), though no process was profiled. So two processes of gunicorn, which is the supported way, do not keep up with this load either.
The machine was busy. The first three ran two at a time, beside two other scenarios and other tests, and the Java application queued for a processor by up to 5 s a second. The fourth was the only one of its kind for most of its run.
None was played alone, so it is not known whether they pass on an idle machine.

In each of the four, the commonest abort by far was the limit on borrowed connections that 928b3838 added: "the store has no room for more open work". It accounts for at least 4,400 calls in each.
Even the `libraries-heedless` and `libraries-bad-disk-and-blackout` that passed committed only 30% and 36% of their calls. No rule bounds that share.

In those that passed, the times count from when P4's conditions were met, and leave out the waits that the rules excuse. One of those breaks P4: a lock in `restored-store`, by [core-14](bugs/core-14-a-contradicted-majority-waits.md).

| passed | seed | slowest lock, s | slowest answer, s |
| --- | --- | --: | --: |
| `bad-disk-and-blackout` | 286314543 | 3.0 | 3.0 |
| `blackout` | 3270340255 | 3.1 | 3.0 |
| `blackout-and-late` | 1808405837 | 3.0 | 3.0 |
| `chaos` | 1251807139 | 3.0 | 3.0 |
| `crowd-steps` | 493304213 | 3.1 | 3.1 |
| `every-disk-old-and-late` | 1168574535 | 3.0 | 3.0 |
| `joined-careless` | 3614411180 | 0.3 | 1.6 |
| `joined-clients` | 2371624570 | 3.1 | 2.9 |
| `joined-events` | 827881718 | 3.1 | 3.0 |
| `joined-grpc` | 933007472 | 0.2 | 0.1 |
| `joined-grpc-halfway` | 72380038 | 0.1 | 0.2 |
| `joined-halfway` | 3258766243 | 2.9 | 3.1 |
| `joined-locks` | 831592902 | 0.0 | 0.0 |
| `joined-restarts` | 3253549336 | 3.1 | 2.9 |
| `joined-schema` | 4029885386 | 3.1 | 3.1 |
| `last-commits-lost` | 2538525761 | 3.0 | 3.0 |
| `libraries-bad-disk-and-blackout` | 3272021099 | 3.0 | 0.4 |
| `libraries-chaos` | 2759078787 | 3.0 | 0.1 |
| `libraries-heedless` | 3563234750 | 3.1 | 2.9 |
| `other-cluster` | 1126165679 | 3.0 | 3.0 |
| `reserve-bad-disk-and-blackout` | 219645470 | 2.9 | 3.0 |
| `reserve-chaos` | 2216509973 | 3.0 | 0.4 |
| `reserve-claims` | 2022603278 | 2.9 | 3.0 |
| `reserve-replicas` | 955829583 | 3.0 | 3.1 |
| `reserve-schema` | 1534798602 | 2.9 | 2.7 |
| `reserve-unplugged` | 2175925250 | 3.1 | 3.2 |
| `reserve-upgrade` | 2950614839 | 3.0 | 3.0 |
| `restored-store` | 2694275495 | 3.0 | 3.0 |
| `sql-chaos` | 928604861 | 3.0 | 1.0 |
| `sql-lagging-standby` | 1294185392 | 2.5 | 2.7 |
| `steps-snooped` | 681388991 | 3.0 | 3.0 |

The same checker [reviewed the changes below](review-of-changed-checks-since-28b0bb78.md), and found two of the audit's to be weaker than before: the excuse for O15, and the move to gunicorn.

### Most of the audit at dfcbe192

Of 234 scenarios, 181 ran once, on 22 cores, and a new one began only while a quarter of its cores were idle. They include all 47 new ones. `libraries-…` and `crowd…` ran one at a time, on eight cores of their own.
**160 passed and 21 failed,** with 3,166,014 commits in all. **No answer was wrong, and nobody learned two outcomes.** In `force-and-groups`, eight commits were still held by one service at the end.
In those that passed, no lock took over 4.7 s and no answer over 4.5 s, apart from the waits that the rules excuse. Every scenario that begins with four or six acceptors passed.

| failed | seed | violations | why | once more |
| --- | --- | --- | --- | --- |
| `force-and-groups` | 1394953254 | `keeps-running`, `exercised`, 9 `locks-freed`, 8 `exactly-once` | New. After every disk was lost and every known lock forced, `retire` waited two minutes for 18 transactions that held no lock at a running service. The script gave up, so the absent service's parts stayed held. Any participant's question counts as a lock there, and services now ask about parts that they lack. That is the likely cause, but it was not traced. | **Failed twice** at 0c2855ed. |
| `emptied-store` | 123987878 | 1 `needs-no-operator` | New. A service stopped a second time, for a loss that the operator had accepted. A trial of `restored-store-6` (842792220) showed it first. 4b31fb2e is the fix. | Passed at 0c2855ed. |
| `emptied-store-5` | 4206731322 | The same | The same. | |
| `sql-restored-store` | 4174610905 | The same | The same. | |
| `far-restored-store` | 3508059387 | The same, 9 `fair-refusal` | The same, and the next. | Passed at 0c2855ed. |
| `restored-store` | 454287676 | 249 `fair-refusal` | New. An acceptor that had been away at the operator's word returned. The running service was then called unreachable for 1.2 s, and stopped again. | Passed at 0c2855ed. |
| `restored-store-5` | 2760672089 | 100 `fair-refusal` | The same. | Passed at 0c2855ed. |
| `chaos-and-restores` | 2732535450 | 1 `fair-refusal` | The same. | |
| `mysql-joined-halfway` | 591819166 | 1 `result-kept` | New. With everything mended, one repeat of a key returned *unknown* after 1.4 s of its 8. A busy store seems to end the key's lookup. | |
| `three-to-six` | 3598637627 | 16 `no-such-service`, 16 `answered`, 3 `no-needless-wait` | The known wait after an odd group has had a replacement and retired. It reaches ids from 14 s before the replacement, and not only those that were under way. No lock waited. | |
| `far-groups-5` | 959958880 | 8 `no-such-service`, 8 `answered` | It has the same script and symptom. | |
| `libraries-applications` | 2766971036 | 17 `answered` | Taken for [lang-12](bugs/lang-12-threaded-python-collapses.md), since each violation shown was threaded Python's. There were 382 at 21e45ddb, on a busier machine. | |
| `libraries-agents` | 1817743743 | 5 `answered` | The same. There were 496. | |
| `libraries-one-python-process` | 1193889657 | 1 `answered` | The same. There were 116. | |
| `libraries-heedless` | 360480244 | 21 `answered` | The same, with an answer after 8.6 s. It had passed. | |
| `minority-and-service` | 230740329 | 73 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). | |
| `sql-long-absence` | 2141433803 | 204 `no-needless-wait` | The same. Locks were held for 42 s. | |
| `chart-lost-volume` | 2137066276 | 1 `stalls-cost-time` | One refusal as busy, while the machine's syncs took up to half a second each for over two seconds. | |
| `steps-last-commits-lost` | 3337625803 | 1 `read-your-writes` | The checker's mistake, which is the last one below. | The same record passes. |
| `groups-cancel` | 1356041647 | 1 `keeps-running` | A paused process got SIGHUP from outside the scenario, when the shell that had started the run ended. | Passed. |
| `sql-steps-clients` | 3726047206 | The same | The same, at the same moment. | Passed. |

Each of the 6,303 locks that lasted over five seconds was matched to its cause. None in an even group waited for another service.

| locks | cause | promise |
| --: | --- | --- |
| 4,472 | Too many disks were lost to make a majority. | kept |
| 1,041 | Its own service was out. | kept |
| 529 | There was no majority. | kept |
| 116 | Another service was out, beside a bare majority that had not restarted: check-10. | breaks O14 |
| 54 | A restored or emptied store had contradicted its vote, with an acceptor away: [core-14](bugs/core-14-a-contradicted-majority-waits.md). | a listed wait, which falls short of P4 |
| 52 | Another service was out, after a majority had restarted. | kept |
| 39 | Another service and an acceptor were out, and another acceptor had restarted or no service was left. | kept |

All 114 stores that lacked a commit were refused. The rules excused 1,240 lookups that waited for a bad disk, and 1,093 for a service that does not exist.
No rule bounds the share of work that commits. It was 27 to 49% of calls in `libraries-…`, and 17 to 40% of tries in `…hot-row`. Clients left a throttled sole coordinator two times in three.

There was no time for these 53: `crowd`, `crowd-5`, `crowd-steps`, `agent-long-absence`, `flipped-bit-5`, `sql-flipped-bit`, `agent-flipped-bit`, `bad-disk-and-blackout-5`, `sql-bad-disk-and-blackout`, `agent-bad-disk-and-blackout`, `forgotten-aborts-5`, `sql-forgotten-aborts`, `agent-forgotten-aborts`, `unsent-5`, `sql-unsent`, `agent-unsent`, `resubmission-5`, `sql-resubmission`, `agent-resubmission`, `vandal-5`, `sql-vandal`, `agent-vandal`, `two-bad-disks-5`, `two-bad-disks-and-blackout-5`, `next-bad-disk-5`, `far-chaos`, `far-majority`, `far-restarts`, `far-minority-5`, `far-bad-disk-and-blackout`, `far-forgotten-aborts`, `far-two-bad-disks-and-blackout-5`, `far-steps-chaos`, `sql-other-cluster`, `sql-unsafe-servers`, `sql-schema`, `sql-unruly`, `chaos-and-bad-disks-5`, `far-chaos-and-bad-disks`, `every-disk-old-5`, `sql-every-disk-old`, `far-hung`, `bad-disks-5`, `bad-disk-and-outage-5`, `minority-5`, `chaos-5`, `sql-hung`, `blackout-and-late-5`, `sql-chaos`, `sql-restarts`, `agent-chaos`, `agent-restarts`, `agent-rotation`.

Two controls showed that the new checks can fail.

| control | scenario and seed | caught by |
| --- | --- | --- |
| Three acceptors are held to an even group's rules. | `zone-lost-4`, 1216918620 | `no-frozen-lock`, 149 times |
| Acceptors show a store neither its commits nor its votes. | `steps-last-commits-lost`, 4250124696 | `one-commit`, 14 times |

The checker changed too. The next section reviews the changes. The first four were made before any run.

- In an even group no bad disk counts towards a majority, and a loss is dated against the id's epoch, as the guarantees say. Nothing there is excused for a service that is out, unless a majority has restarted.
- A booking's part is excused once an operator has accepted its loss, and its key may commit again only after that.
- `…hot-row` may refuse any try as busy, since its overload never ends.
- The spinner of `crowd…` counts the machine's processors, as acceptors do. On 20 cores of 32 it had made too few threads, which may be why no sole coordinator appeared at fa0fb13f.

These followed failures of the new `steps-last-commits-lost`, all with seed 3337625803.

- T15 allows a second stop for a lost commit that is settled after the word. The rule knew such a commit only by `ErrLost`, and a service now finds it sooner. So it also allows an error that names such a commit, if nobody had been told the outcome before the word.
- `Await` was held to the entries that bear a transaction's id, and a booking has none.
- `read-your-writes` faulted a part that was applied and synced in time, if a restored copy held it again. The first correction missed a copy taken between the commit and its sync.

### A review of the checker's changes since 8a061a7a

A reader who wrote neither the system nor the checker read every change to `verify/audit` up to d5be34d4. No limit, timing or seed of an earlier scenario changed, and the scripts do the same for three and five acceptors.
The spinner makes more load when it is confined to some cores, and the same otherwise. 850d15eb only renames a field in an earlier test.

These three followed failures. Only the first has a test on a doctored record.

| change | verdict | why |
| --- | --- | --- |
| A second stop may name a lost commit. | Looser, and justified. | T15 and the guide to restoring already allowed it. The record cannot show when a commit was saved, so one that was saved before the word and told to nobody passes too. The rule still caught the four needless stops above. |
| `Await` of a booking | **Looser than the documents.** | The old rule faulted every right answer. The new one skips any part that the store may have lost, so it would pass an `Await` that confirmed a lost one. The guide says that such a call fails. Transactions that are not bookings are still held to that. |
| `read-your-writes` stops at a restore. | As strict. | The part must still have been applied and synced before the call returned. Only events after both the call and the loss are left out. |

The rest apply only to new scenarios.

| change | verdict | why |
| --- | --- | --- |
| A lost key may commit again after the word. | Looser, and justified. | The guarantees already said so. |
| A booking's part is excused after the word. | **Looser than the documents.** | Once the key's store may have lost it, `excusedByLoss` skips every check of a later call, even of an error for a try that committed. `keptRuns` also leaves out that service's part of the second commit, which was not lost. S9 claims more than is checked. |
| A joined booking may be declined by the reservation store. | Looser, and justified. | Its handler now takes slots, which sell out. As for other orders of slots, the reason is not checked. The list above omits this change. |
| In an even group, no bad disk counts, and a loss is dated against the epoch. | Looser, as the guarantees are. | Both statements are newer than 8a061a7a. The earlier date also reaches the excuse for a majority's restart, though the guarantees give it only for disks. |
| In an even group, no service is waited for. | Stricter. | |
| `…hot-row` may refuse as busy. | Looser, and justified. | P3 allows it under overload. Nothing checks that there is one, or bounds the share refused. |

The two rules in bold [have since been tightened](#shards-pauses-tcp-and-keys).

### The repeat after the last fixes, at 4e0254f1

27 scenarios ran once each, on 26 cores. They are those that the fixes touch, and most of those that had failed, with the same seeds.
**23 passed and 4 failed, with 542,590 commits in all. No answer was wrong, and nobody learned two outcomes.**
All ten that had failed for a restored or emptied store, a busy store or the checker's mistake now pass, counting the trial of `restored-store-6`.

| failed | seed | violations | why |
| --- | --- | --- | --- |
| `force-and-groups` | 1394953254 | `keeps-running`, `exercised`, 7 `locks-freed`, 6 `exactly-once` | As before, `retire` did not end. The absent service still held seven parts, of which six had committed. |
| `three-to-six` | 3598637627 | 8 `no-such-service`, 8 `answered` | It is the known wait after a replacement and a retirement. |
| `far-groups-5` | 959958880 | 7 `no-such-service`, 7 `answered` | The same. |
| `sql-steps-lagging-standby` | 862990900 | 19 `stalls-cost-time` | New. A failover took 0.62 s, which the rule counts as a stall. The service found a lost commit 0.06 s later and rightly stopped, but its process took 1.06 s more to end, for a reason that was not traced. The rule sees no outage until then, so it faults the refusals. It seems to be the rule that is wrong. Nothing was changed or run again. |

`libraries-heedless` ran last, alone on eight cores, and passed. That does not show that lang-12 is fixed.
The other three `libraries-…` that had failed did not run. Nor did check-10's two, `chart-lost-volume`, or the two that had got SIGHUP.

A separate script checked most of what the two loose rules skip, in the records of `steps-last-commits-lost` and `steps-last-commits-lost-6`. It covered 249 bookings with a part that may have been lost, their 871 calls, and 29 calls of `Await` for such parts.
No lost part was confirmed, no other part was missing or doubled, no call got an id that had not committed, and no try that committed was called aborted or refused.

### Shards, pauses, TCP and keys

28 scenarios and eight rules were added for what came after b1bb3c70. Each rule failed on a bug that was planted in real processes. The bugs of one row were in the same build, often beside those of other rows.

| planted | scenario and seed | caught by |
| --- | --- | --- |
| A restored shard serves, keys stay behind, a redirect is not followed, and work without `By` is taken. | `sql-shards-restored`, 2325122006 | 259 `repair-first`, 1,145 `one-owner`, 453 `one-commit`, 158 `redirected`, 28 `needs-by` |
| A pause ignores commits and restarts. | `pause-operator`, 2873473297 | 8,799 `books-balance` |
| A pause needs every acceptor. | `pause`, 3034844571 | 3 `pause-holds` |
| A stalled connection is kept ten seconds longer. | `tcp-connections`, 2813525861 | 2 `work-resumes` |
| A session on TCP never tries UDP. | `tcp-and-udp`, 3941410117 | 3 `back-on-udp` |
| Keys last only for the cluster's retention. | `key-retention`, 4047901869 | 372 `one-commit`, 106 `result-kept` |
| A part that claims a key votes without being shown. | `key-lost-unseen`, 1492367653 | 23 `one-commit` |
| A word gives up no epoch. | `lost-after-word`, 2276800195 | 82 `needs-no-operator` |
| A service confirms a part that it has lost. | `steps-lost-after-word`, 983423111 | 65 `read-your-writes` |

The first `key-lost-unseen` caught nothing. It paused the clients before the cut, and they then sent the lone acceptor no booking.

**What they found.**

- A repeat of `Run` with a key and `ReadYourWrites` returned *unknown* once the cluster's retention had passed, though the key's had not (`sql-key-retention`, 3021207025). A reader found it too. It is fixed, and the seed passes.
- A `Lookup` waited out a pause if the same client had a `Submit` of that id which the pause held back (`pause-operator`, 795635192). The two shared one request. It is fixed.
- The guide said that a restored service takes no part in a transaction whose id is from before the operator's word. It does, for ids from a few tenths of a second before (`lost-after-word`, 3108330225, and other runs). Safety does not rest on that, so the sentence was corrected.
- Under load, `shard add` on MariaDB falls to between one and four slots a move, each closed for 0.3 to 0.7 s. Half the slots took over two minutes on crowded cores. The cause was not traced.
- `steps-chaos` with seed 3877114800 fails `no-needless-wait` over UDP as over TCP. An acceptor of three and two services were out, so it is [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). The rule stays stricter than the documents.

**Changes to the checker.** Nobody else has checked these yet.

| change | it is | why |
| --- | --- | --- |
| `Await` of a booking is held to the ledger after a loss too. | stricter | Only a part that may have nothing but the key, or whose entry cannot be told from another commit's, is still skipped. |
| `excusedByLoss` and `keptRuns` are gone. A loss excuses only a part that the ledger does not show, and only that commit's. | stricter | Later calls are checked for their ids, results and errors. |
| No second stop is allowed after a word. Two of the checker's tests now demand that. | stricter | The guide no longer allows one. |
| `stalls-cost-time` allows a refusal that names a service between its store's loss and its stop, if that comes within two seconds. | looser | The rule was wrong in `sql-steps-lagging-standby`: T14 forbids that service any work. The seed 862990900 now passes. |
| The new rule `word-is-a-line` was withdrawn after it had failed. | looser | It checked only the sentence above. `loss-refused` checks that a word covers no later loss. |
| A `Submit` may wait out a pause even if another copy of it has reached a service. | looser, after failures of `pause` and `pause-operator` | The guide says that `Submit` waits. The first rule took the other copy for this one. |
| `shard add` must move something every 30 s. It had to end in two minutes. | looser in all, and stricter about a hang | No time is promised. `mariadb-shards-kills` (3473046056) had failed twice by that alone. |

Three mistakes of the new harness were also mended after first trials: it named a service where it meant a shard, repeated keys at the wrong retention, and looked up a TCP connection's owner so slowly that dialers gave up.
A kill leaves the page cache, so these scenarios cut no power to an embedded shard. The lab does that.

### Half of the audit, from 7caae455 to 8659cf82

Of 262 scenarios, 126 ran: every new one, and 36 of the 53 that were left out before. Fixes landed meanwhile, so there were 33 runs at 7caae455, 74 at 0872c8e7, three at 65ea3b00 and 35 at 8659cf82. The machine was crowded throughout.
**134 of those 145 runs passed, with 2,340,315 commits in all. No answer was wrong, and nobody learned two outcomes.** One aborted part was never released.

| failed | seed | violations | why | at 8659cf82 |
| --- | --- | --- | --- | --- |
| `reserve-schema` | 4168985744 | 2 `locks-freed`, 1 `never-oversold` | New. A counter's column was widened while a part had taken from it. The store took that for a replacement, and kept the aborted part and its slot to the end. | **Fails.** |
| `vandal-5` | 3276513748 | 43 `stalls-cost-time` | Honest calls were refused as busy during a flood of lookups. It was not traced, and may be the crowded machine. | **Fails.** |
| `three-to-six` | 3598637627 | 1 and 2 `no-needless-wait` | A listed wait: the lookup of an abort from before a replacement, while its first service is down. | **Fails.** |
| `pause-operator` | 795635192 | 3 `answered`, 4 `no-needless-wait` | The lookup that waited out a pause, which is fixed. | Passes. |
| `steps-pause-operator` | 3370041073 | 1 `no-needless-wait` | The same. It passed at 65ea3b00. | **Fails** `commits-again`, for refusals during a pause. That rule knows nothing of pauses, and is probably at fault. |
| `shards-restored`, `sql-shards-restored` | 555074540, 3589995172 | 7 and 3 `result-kept` | `Await` failed at a shard that had only the key. 3ed2e632 is the fix. | Both pass. |
| `mariadb-shards-kills` | 3473046056 | `keeps-running` | Its moves were slow. With the new limit they ended, but the record was then too long to look up in two minutes. No other rule failed on it. | Not run. It has never passed. |

Each of the 1,290 locks that lasted over five seconds was matched to its cause.

| locks | cause | promise |
| --: | --- | --- |
| 413 | Too many disks were lost to make a majority. | kept |
| 384 | There was no majority. | kept |
| 374 | Its own service was out. | kept |
| 59 | Another service and an acceptor were out. | kept |
| 59 | A restored store had contradicted its vote: [core-14](bugs/core-14-a-contradicted-majority-waits.md). | a listed wait |
| 1 | The change of schema above. | **breaks P4 and T12** |

The seven `libraries-…` ran just before, on six shared cores, and four passed. `libraries-applications`, `libraries-one-python-process` and `libraries-agents` failed `answered` 2, 1 and 81 times with their earlier seeds.
Each violation shown was threaded Python's, as in [lang-12](bugs/lang-12-threaded-python-collapses.md). Only `libraries-chaos` ran again, and passed. No `crowd…` ran, nor did most scenarios of even groups and joined calls, or check-10's two.

If a move is unfinished when a run ends, its copy shows as doubled rows. In the one such record that was read, they were exactly the eight slots of that move.

### The audit at b633fa1b and 2497dd81

Of 262 scenarios, 260 ran. There was no time for `crowd-sockets-slow`, `crowd-steps`. The first 84 ran at b633fa1b. A fix to the acceptors' marks then landed, so the rest ran at 2497dd81, with six of the first that restore stores. Those six passed both times.
**239 of the 266 runs passed, with 5,850,179 transactions and 4,551,090 commits in all. No answer was wrong, and nobody learned two outcomes.** No rule, limit, load or seed was changed.

The run was partly spoiled. To save time, the 32 cores were divided into four sets of eight, and a fifth queue was then added across them all. The load reached 400, and all the starved runs below but `restored-past-retention` came after that.
Starvation is inferred from the machine's figures in each report. `groups`, `sql-chaos`, `joined-halfway` and `sql-upgrade` passed one diagnostic repeat with their seeds, which is not counted. The others were not repeated.

| failed, with seeds | violations | why |
| --- | --- | --- |
| `long-absence` (3792796453), `long-absence-5` (317279452), `sql-long-absence` (2141433803), `agent-long-absence` (2848117986), `minority-and-service` (230740329), `agent-unsent` (4247235095) | `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). Locks waited for up to about 42 s while another service was out, beside a bare majority that had not restarted. |
| `three-to-six` (3598637627) | 1 `no-needless-wait` | [core-91](bugs/core-91-an-old-abort-waits-for-a-service.md). A lookup of an abort from before the replacement waited 7.4 s for its first service. It began during `retire`, and the machine had been away for only 9 s. |
| `mariadb-shards-kills` (3473046056) | 1 `keeps-running` | `shard add` took 192 s, where 120 are allowed. The larger moves of b31d338e were not enough. No other rule failed. |
| `resumed-4` (1967853178) | 28 `answered`, 4 `locks-freed` | The rule is stricter than the guarantees. With one acceptor of four down and another resumed, transactions waited 7.9 s for the first. Their epoch was first seen 37 ms after the resumption, but its series, from which the guarantees date them, had opened 9 s before. It falls short of P4 as the requirements word it. |
| `pause-operator` (795635192) | 1 `no-needless-wait` | A wrong rule. A second `Submit` of an aborted transaction waited out a pause, as it may. The first one's prepare reached a service 3 ms into that call, and the rule took it for the second's. |
| `groups` (3897666401) | 14,261 `answered`, 60 `locks-freed`, 25 `exactly-once`, 10 `no-such-service`, 1 `keeps-running` | A wrong script. It killed a member of the successor before `retire` had looked, so `retire` refused. It then switched the old group off for good all the same. The 30 parts that were still held were all that group's, so their commits could not be applied. |
| `sql-chaos` (1016665701), `joined-halfway` (2729046754), `sql-unplugged` (205190884), `far-groups-5` (959958880) | 71 `locks-freed`, and other rules about time | Starved. Locks took up to 10.8 s with a majority. In the first three a database server's threads together queued for 10 to 15 s a second, and in the last a timer was up to 259 ms late. That one also met check-10. |
| `sql-upgrade` (4271467087), `sql-schema` (1865755570), `mysql-hung` (103291071), `mysql-unsafe-servers` (3664946628) | `result-in-time` in the first two, `stalls-cost-time` in the others | Starved. A database server queued for 12 to 16 s a second. |
| `hung` (1325372127), `far-hung` (4106725435), `agent-groups` (2708963912), `every-disk-old` (3008447007), `every-disk-old-and-late` (2762093979), `restored-past-retention` (3348317894) | `stalls-cost-time` | Starved, so calls were refused as busy. Timers were 60 to 215 ms late, and a process queued for 1.7 to 3.6 s a second. |
| `libraries-chaos` (2759078787) | 8 `answered`, 1 `exercised` | Starved. Java queued for 9.9 s a second, and only 84 bookings committed. |
| `tcp-chaos` (1641709423) | 1 `no-needless-wait` | An answer took 5.17 s while a timer was 95 ms late. It was probably starved, but was not traced. |

12,073 locks lasted over five seconds.

| locks | cause | promise |
| --: | --- | --- |
| 4,819 | Too many disks were lost to make a majority. | kept |
| 3,088 | There was no majority. | kept |
| 1,718 | Its own service was out. | kept |
| 511 | Another service and an acceptor were out. | kept |
| 303 | Another service was out after a majority had restarted. | kept |
| 1,418 | check-10. | a known issue |
| 111 | A restored store had contradicted its vote: core-14. | a listed wait |
| 30 | The script of `groups` had switched their group off. | kept |
| 4 | The resumed acceptor of `resumed-4`. | a listed wait |
| 71 | The starved runs above. | **breaks P4** |

### Part of the audit at a8d63392

177 of 270 scenarios had ended when the run was stopped, five at a time on 13 cores of a crowded machine, and 27 had failed. **No answer was wrong, and no part was lost.** 224 batches of the simulator's seeds passed beside them, and none failed.
The repeats below were for diagnosis, and are not counted. Each ran alone on six cores, of which other tests took two or three, and had the fix of time-13001 unless it says otherwise.

| failed, with seeds | violations | why |
| --- | --- | --- |
| `next-bad-disk-5` (3687294356) | 1 `catches-up`, 905 `answered`, 2 `no-such-service` | **Untraced:** [record-13003](bugs/record-13003-an-epoch-did-not-catch-up-in-time.md). It passed two repeats. |
| `restored-store-4` (968130831), `old-and-empty-6` (415705426) | 54 and 1 `stalls-cost-time` | [time-13001](bugs/time-13001-a-short-stall-had-begin-refuse.md), which is fixed. The first passed its repeat. |
| `steps-last-commits-lost-6` (1386449985), `reserve-chaos` (572877905), `reserve-replicas` (3481293789) | 31, 92 and 99 `stalls-cost-time` | `Begin` refused here too, but after commits had taken 0.2 to 2.4 s for over a second. So the overload had lasted, and timers were up to 153 ms late. The first failed its repeat in the same way, while the host took up to 1.3 of the cores. |
| `forgotten-aborts` (3291203005), `vandal-5` (1643564713) | 1 `no-such-service` each | [time-13002](bugs/time-13002-a-lost-question-made-a-mistyped-lookup-late.md), which is fixed. |
| `forgotten-aborts-4` (442971380), `forgotten-aborts-6` (1865398345) | 35 and 276 `answered` or `locks-freed` | [open-24](bugs/open-24-a-noticed-old-disk-loses-its-vote.md). All are in a series from before a disk was lost. They began within 0.3 s of the old disk's return, and ended when the other acceptors came back. These scenarios have no mark for it. |
| `queued-restarts` (2671145878) | 1 `no-such-service` | Probably [open-21](bugs/open-21-a-lookup-for-no-service-waits.md). A majority had restarted since its series opened, though not since it began. Why the series stayed in use for 2 s after the first restart is untraced. |
| `mysql-failover` (1918086593) | 69 `stalls-cost-time` | [check-51](bugs/check-51-a-slow-server-costs-transactions.md). The server queued for 2 to 9 s a second. It passed its repeat, and so did 3970b333, but each failed about a third of its transactions in `Prepare`. In the failed run that was for want of a connection. |
| `libraries-one-python-bad-disk-and-blackout` (1963754970) | `keeps-running`, `exercised` | The temporary directory made a socket's path too long. |
| `libraries-applications` (4116017222), `-agents` (1090374319), `-databases` (3702473488), `-chaos` (992330842), `-heedless` (159557541), `-bad-disk-and-blackout` (3683342957), `-one-python-process` (2448298211), `-one-python-databases` (2931848293) | `answered`, `commits-again`, `lease-ends` | Overloaded. See below. The leases took up to 3.27 s, as in [check-50](bugs/check-50-a-lease-ends-late-on-a-starved-server.md), but were not traced. |
| `crowd` (3379665201), `crowd-5` (1345131075), `crowd-sockets` (4169428999), `crowd-sockets-slow` (3334815280), `crowd-sockets-steps-6` (3966156730) | `locks-freed`, `answered`, `fair-refusal`, `result-in-time` | Five ran at once, and one alone uses four cores. `crowd` passed its repeat, with no lock over 3.3 s. The others were not repeated. `crowd-5` also waited 30 s in vain for its missing lists, which is untraced. |
| `crowd-steps` (1234879532), and `crowd-sockets-steps-6` again | `keeps-running` | The inspector was at fault. See below. The one `result-kept` was a call to a service that the rig had just killed, on giving up. |

**The libraries.** These are single runs of `libraries-chaos`, which lasts about 35 s.

| commit | bookings offered a second | committed | CPU, s | result |
| --- | --: | --: | --: | --- |
| 3970b333 | 40 | 958 | 118 | passed |
| now | 40 | 933 | 130 | passed |
| 3970b333 | 200 | 584 | 136 | passed |
| now, before time-13001's fix | 200 | 341 | 140 | 17 `answered` |

A fifth of the load already takes 3.7 cores, with the watch on locks. So the full load is an overload, in which most calls are refused as busy and fewer commit than at 40. The 10% more CPU may be noise, and so may the fewer commits at 200. Neither was repeated.

TypeScript's calls with limits of milliseconds came back after 3 s, which looked like a timer. It is none: the rule reports only what is 3 s late, and the delays are spread evenly from 0 to 4 s.
They wait in the listen queue, before the library sees them. It held up to 206 connections, which is four seconds of that application's calls.

**The inspector** asked again for the results of 12 bookings at a time. In `crowd-steps` it had got through 17,858, at 0.07 s each, when its two minutes ended. A repeated key takes about seven times as long as a lookup, as it did at 3970b333.
It now asks for 32 at a time in a crowd, and for 12 elsewhere as before. No call, rule or limit has changed. In the repeat it ended in time, but had fewer bookings: no fifth sole coordinator had shown within 30 s, on cores that were never idle. So `crowd-steps` has not passed.

### The audit at 9192646d

137 of 270 scenarios ran to a verdict. 125 passed, of which 59 counted waits under known bugs, and 12 failed. **No answer was wrong, and no part was lost.** Nothing was repeated, and the run was stopped for lack of time.

They ran with fresh seeds, nine at a time on 26 cores, of which the host took about 8%. By mistake, the simulator competed for those cores at full weight in the first ten minutes, and a run of the whole test suite did in the first eight. Of the 46 scenarios that ended in that time, 10 failed. Of the 91 that ended later, 2 did.
A process *queues* when its threads wait for a processor, and the figures are seconds in each second. The record names only the process that queued most. An acceptor or a service has two threads for Go code, so 2 means that both had a queue all the time.

| failed, with seeds | violations | why |
| --- | --- | --- |
| `sql-schema` (1022952002) | 3 `locks-freed`, 12 `result-in-time` | **New, and untraced:** [sql-17001](bugs/sql-17001-a-dead-replicas-aborts-waited-for-maintenance.md). A dead replica's aborts kept locks for up to 9.6 s during maintenance. |
| `forgotten-aborts-4` (3470734538), `forgotten-aborts-6` (2528494354) | 140 and 112 `answered` or `locks-freed` | [open-24](bugs/open-24-a-noticed-old-disk-loses-its-vote.md), as before. These are in a series from before a disk was lost. The longest lock took 16 s, since the script cut off two more acceptors 2 s after the others' return. |
| the same two | 4 and 27 `answered` | Answers in new series took up to 6.4 s, beside the backlog from an old disk. For 18 of them, the acceptor that had opened the series queued by 1.7 to 2 in about half of those seconds. **The other 13 are untraced,** since other processes queued more. |
| `old-and-empty-6` (1489290784) | 14 `answered`, 2 `locks-freed`, 221 `stalls-cost-time` | Starved. Two acceptors returned to four of which two had bad disks, and the last lock was freed 5.2 s later. An acceptor queued by 1.7 to 2.1 in each of those seconds. The worst had opened the series of ten late lookups. |
| `vandal-5` (4013288553), `steps-last-commits-lost-6` (2530961484), `reserve-schema` (3173568957) | 297, 14 and 2 `stalls-cost-time` | Starved. Clients refused work as busy once commits took up to a second or two. An acceptor, or in some seconds a service or a client, queued by 1.6 to 2.4 meanwhile. |
| `mariadb-shards-kills` (1400460120) | 87 `stalls-cost-time` | [check-51](bugs/check-51-a-slow-server-costs-transactions.md). The busy service's server queued by 5 to 12 in those seconds. |
| `sql-unplugged` (2233198218) | 4 `locks-freed`, 1 `answered`, 16 `fair-refusal` | Starved. Locks took up to 6.4 s after a replica was unplugged, while MariaDB queued by 5 to 12, and ordinary commits took up to a second. The refusals called that service unreachable for 0.7 s, which is **untraced**. |
| `mysql-failover` (218131554) | 915 `stalls-cost-time`, 722 `fair-refusal`, 92 `waits-a-second`, 1 `commits-again` | [sql-5901](bugs/sql-5901-a-standby-with-slow-syncs.md). Nothing committed from the start of the load until after the failover. Within 4 s the standby had confirmed only 32 KB of the primary's 104, and the primary's wait for it timed out three times before the failover. The standby's syncs were not timed. |
| `groups-cancel` (3151133592) | 2 `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md), for which this scenario has no mark. An acceptor and a service that had voted were cut off 67 ms apart, and another service voted at the deadline. The commit came 60 ms after the mending. |
| `steps-last-commits-lost` (2742904402) | 1 `keeps-running` | Starved. The inspector had looked up every id, and was still fetching results when its two minutes ended. It had fetched 10,783, twelve at a time, and queued most of all processes in 88 samples of 99. So **its check of `Await` did not run.** |

These 133 have no verdict on this commit.

- 2 did not run at a8d63392 either: `clocks`, `steps-clocks`. Here their build failed, for files that were missing from Go's cache. Both were run afterwards at 9192646d, and showed only known bugs.
- 15 failed there: `libraries-applications`, `libraries-one-python-process`, `libraries-agents`, `libraries-databases`, `libraries-chaos`, `libraries-heedless`, `libraries-bad-disk-and-blackout`, `libraries-one-python-databases`, `libraries-one-python-bad-disk-and-blackout`, `crowd`, `crowd-5`, `crowd-sockets`, `crowd-sockets-steps-6`, `crowd-sockets-slow`, `crowd-steps`.
- 116 passed there: `libraries-one-python-agents`, `libraries-one-python-chaos`, `second-thread`, `chaos-and-bad-disks-4`, `chaos-and-bad-disks-6`, `resumed-4`, `resumed-6`, `replaced-4`, `replaced-6`, `restored-store-6`, `three-to-six`, `zone-restarts-6`, `long-absence-6`, `unsent-6`, `far-zone-lost-6`, `sql-zone-lost-6`, `mysql-replicas`, `mysql-crashes`, `mysql-steps-chaos`, `mysql-joined-halfway`, `mysql-joined-locks`, `mysql-hung`, `mysql-unsafe-servers`, `slow-coordinator`, `sql-slow-replica`, `hot-row`, `sql-hot-row`, `mysql-joined-hot-row`, `sockets-restarts`, `sockets-steps-chaos`, `sockets-rotation`, `sockets-vandal`, `moving-disk`, `moving-disk-5`, `sql-moving-disk`, `agent-moving-disk`, `long-absence`, `long-absence-5`, `sql-long-absence`, `agent-long-absence`, `flipped-bit`, `flipped-bit-5`, `sql-flipped-bit`, `agent-flipped-bit`, `bad-disk-and-blackout`, `bad-disk-and-blackout-5`, `sql-bad-disk-and-blackout`, `agent-bad-disk-and-blackout`, `forgotten-aborts-5`, `sql-forgotten-aborts`, `agent-forgotten-aborts`, `unsent`, `unsent-5`, `sql-unsent`, `agent-unsent`, `resubmission`, `resubmission-5`, `sql-resubmission`, `agent-resubmission`, `vandal`, `sql-vandal`, `agent-vandal`, `upgrade-and-back`, `upgrade-5`, `upgrade-6`, `upgrade`, `sql-upgrade`, `reserve-upgrade`, `agent-upgrade`, `steps-clients`, `steps-chaos`, `steps-restarts`, `steps-minority`, `steps-bad-disk-and-blackout`, `sql-steps-clients`, `sql-steps-chaos`, `sql-steps-restarts`, `steps-retention`, `sql-steps-retention`, `steps-snooped`, `sql-steps-snooped`, `slow-service`, `minority-and-service`, `queued-clients`, `queued-bad-disk-and-blackout`, `joined-clients`, `joined-restarts`, `reserve-bad-disk-and-blackout`, `two-bad-disks-5`, `two-bad-disks-and-blackout-5`, `next-bad-disk`, `replaced`, `far-chaos`, `far-majority`, `far-restarts`, `far-minority-5`, `far-bad-disk-and-blackout`, `far-forgotten-aborts`, `far-two-bad-disks-and-blackout-5`, `far-steps-chaos`, `stalls`, `stalls-in-overload`, `overload`, `restored-store`, `restored-store-5`, `far-restored-store`, `sql-restored-store`, `emptied-store`, `emptied-store-5`, `restored-past-retention`, `restored-store-in-calm`, `sql-restored-store-in-calm`, `doubled-store`, `restored-store-and-groups`, `doubled-store-and-groups`, `copied-store`.

## Changes to the checkers

Before the run at fa0fb13f, the audit was ported to [the operator's word](store-identity.md) and [the wait after a majority's restart](silence-is-not-an-abort.md). [The list of promises](../verify/audit/promises.md#what-is-excused) says what those excuse.
A first port had given each restored store its generation in advance, and so could not see one that was served without it. The rig's operator now gives it only when asked.
Threaded Python moved to gunicorn. A copy of a store may now report a part as lost, since that is how it is refused (`copied-store`, seed 3328397417). D6 became stricter: a late witness no longer excuses a split.

Each new rule fails on a doctored record. These bugs were also planted in real processes.

| bug | scenario and seed | caught by |
| --- | --- | --- |
| An acceptor keeps no record of a service's latest commits. | `last-commits-lost`, 3188308111 | `loss-refused`, for 11 losses of 12 |
| A store's cluster and its parts' tags are ignored. | `other-cluster`, 1148492785 | `foreign-parts`, 13 times |
| `Join` drops its function's error. | `joined-halfway`, 507738643 | `whole-handler` |
| A key's owner is not checked. | `steps-snooped`, 2884852516 | `key-is-private`, 4,926 times |
| A service that is away is passed over. | `every-disk-old-and-late`, 3625309209 | `one-outcome`, 6 times |

At first the second of those aborted nothing, since the other cluster lacked its other services and could not decide. These new checks were corrected after they had failed.

- `loss-refused` gave no time to an agent that kept running while its service's store went back (seed 2435762990).
- A restart just before `Begin` hid a majority's later one (2894779445). So did catching up after a replacement (1268872186).
- `libraries-heedless` went on after a decline, which may rightly be left out (1633463660).
- `joined-halfway` found that a Go handler could return with a database transaction open, and the try committed without it (1540274689). That was not yet promised. It is now, and is checked.

Six changes followed the runs at 35abaa46 and 13bc0df0, and [have been checked](review-of-changed-checks.md). No rule or limit changed. The proxy holds up only a new port's own packets while it looks for their sender (f998c621). The operator of `force` reads only the record's new lines (ee379730), and gave four orders at once (75179aff), which was undone.
`resumed` plays more rounds if no snapshot could be put back (eee96a5b). Locks are watched from before the load begins (41ea6676). And the report of a refused `Begin` describes the machine (0ab2f229).

Three changes followed the run at 8a404a7c, and have been checked too. The proxy looks for a dead sender once a second, and not for each packet (8010e68e). The script of `…-schema` waits for a connection (7c53eb95).
And P4 does not fall due for a transaction whose group lost most of its disks and has since retired, as it did not before the retirement (30dca5c5). Only `force-and-groups` reaches that state, and it passes only with that change.

Three of the newest scenarios' loads and rules were changed after they had failed, before they were first committed. [Another reader has checked them](review-of-changed-checks.md#the-audits-newest-scenarios).

- `libraries-…` went from 200 bookings a second to 60. At 200 Flask's server kept calls waiting for 2 to 6 s throughout, and `answered` was broken 214 times (seed 1114562159). No other rule was.
- The time that a library takes to answer is no longer checked for `run`, which waits for the application's function. The scripts sleep for up to 7.5 s there, and call applications that are paused (seeds 2031166559 and 2491370932).
- `second-thread` throttles the acceptors, in place of flooding them without end. That had made two million transactions, which the inspector could not get through, and finding 22.

A first run of `crowd` (seed 3223962738) waited 30 s in vain for a sole coordinator to come back after a pause, on a starved machine. It has passed unchanged in every run since a200803 made clients keep to one.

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
