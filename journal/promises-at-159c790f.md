# The promises at 159c790f

**Question.** Do the promises still hold from outside, at full load, after the archive's new merging and the fix of [seeds-17003](bugs/seeds-17003-an-unchecked-store-denied-a-commit.md)? Does every `Await` and keyed retry end once every group is back? The main job takes about 20 cores, so this needs one machine of 32.

**Answer.** No answer was wrong, and no commit was lost. Every such call ended within 1.8 s of the acceptors' return. Three runs broke the five seconds, and one of those is new with the fix.

## The promises

They are those of [the audit's list](../verify/audit/promises.md), held against the requirements and [the guarantees](../docs/concepts/guarantees.md) by a tester who wrote none of the code. P1 to P4 were checked in every run.
The runs aimed at results and keys (S3 to S6, S9 to S11), restores and copies (T5, T13 to T15, T18), groups (D7, D16), retention and bounded disks (O5, O6, D9), upgrades (D10, D11) and crowds (O20).

## Runs

The programs were unchanged, and each was a process. The host took 0.3% to 5.9% of the CPU. The audit's seeds were fresh, and no run was repeated to make it pass.

| what | runs | passed | size |
| --- | --: | --: | --- |
| The lab at 30,000 a second: `machine-dies`, `old-disk`, `blackout`, `blackout-old`, `grow-under-faults`, `pauses`, `rolling-restart`, `two-disks-of-five`, and the short retention below | 9 | 9 | 13,974,309 bookings, settled within 1.03 s |
| The lab's `two-disks`, `zone-loses-writes`, `away-and-a-service-dies` and `old-disk-then-long-outage`, at their own rates | 4 | 4 | 135,593 bookings |
| The lab with keys and two groups, at 15,000 a second (failure 2, and its control) | 2 | 1 | 600,224 bookings each |
| The audit's restores, copies, keys, groups, retention and chaos, three of them on PostgreSQL | 30 | 30 | 694,675 transactions, locks within 3.3 s |
| Its upgrades, three from `3970b333` and two from `eeac4438` | 5 | 5 | 109,146 transactions |
| Its `crowd…`, each on eight cores of its own | 6 | 5 | 277,552 transactions |
| Upgrades of archives in which `eeac4438` had written tables, with a retention of an hour and of 5 s | 2 | 2 | 352,525 transactions |
| The probes below | 10 | 5 | 350,246 transactions |

The audit also counted waits of known bugs: open-21 (237), core-14 (81), check-4202 (28) and open-28 (7).

**Probes.** A throwaway addition to the audit leaves a store's copy that lacks only one group's commits, kills, cuts off or pauses that group, and starts the copy. Clients then call `Await` with no deadline, and repeat their keys. Then the copy is chosen, or the original.
Other scripts only restart the service, hide a store's count of failovers, or restore a store while one acceptor is away. All 3,731 calls of `Await` and 3,617 keyed retries agreed with the ledgers.
At `eeac4438` the probes got 364 false `ErrLost` from `Await`, and 63 refusals of keys that had committed, so they reach both halves of the fix. The first script for keys missed its aim at `159c790f`, since the copy lacked a mark. Three runs with a younger copy reached it.

**Disks.** With a retention of 15 s, a service dead for 70 s, and an acceptor losing power every 35 s, the largest disk levelled at about 200 MB from the 32nd second, with a peak of 280 MB. It fell to 89 MB within 35 s of the load's end. Memory reached 553 MB, where the guide to sizing says 500.

## Failures

1. **New: with one acceptor of three away, a restored store never says `ErrLost`.** Kill the acceptor, restore a store, and give the operator's word. `Await` for a lost part then waits until that acceptor is back, which here took 12 s, and so does a keyed retry that needs the part's result.
   The audit counted 15 `result-in-time` (seed 2954171776). With that seed `eeac4438` answers within 0.1 s, as does a group of six at `159c790f`.
   `noteChecked` sets `cleared` from `MayBegin`, which also waits for the store's name to be saved, and in an odd group that takes every acceptor. The fix's stated cost is only a group that is away, and neither the guarantees nor the known issues have this wait.
2. **A service that restarts while all of the first group is dead keeps the second group's locks.** In the lab, acceptors 0 to 2 were dead for 7 s, and two services lost power meanwhile. There were 51 `settles`, of up to 5.6 s, on commits of the second group. `eeac4438` has 14.
   The lab's profiles list only the first group, so the service finds nobody until that returns. With one of the three left running, the run passes, as do the probes, whose profiles list both groups.
   [The guide](../docs/guides/growing.md) asks for new profiles only before a retirement, and the guarantees say that no other group's lock waits. [core-9004](bugs/core-9004-an-emptied-disk-cannot-find-spares.md) has this cause for spares, but no issue has it for added groups.
3. **`crowd-sockets-steps-6`** (seed 983900239) had 27 late answers, of up to 6.3 s, and gave up after two of its six faults, for want of a sole coordinator. Its proxy passed 150,000 packets a second, a timer was 1.5 s late, and 12,914 tries were refused as busy. So eight cores are probably too few, but that was not shown.
   `eeac4438` fails that seed too, with 36 late answers and 16 late locks, in a run that partly had the lab on the other cores. No issue names it.
4. **The original needed an operator after its copy had started,** nine times in four probes. That is [seeds-17002](bugs/seeds-17002-a-restored-store-was-served.md), and `eeac4438` does the same.
5. **One `read-your-writes` in those probes** (seed 2842390746) **is the checker's.** The copy held the part, learned of the commit and confirmed it, but the audit records no release at a copy. The original applied the part on its return.

## Not covered

- MySQL, MariaDB, reservations, the libraries, joined calls, TCP, clocks and credentials. PostgreSQL ran with only one group.
- The lab's zones at full rate, `coordinator-dies`, `blackout-old-five`, `reshard`, `overload`, `slow-participant`, `hiccups`, `fleet`, spares and the long runs. `zone-dies` was stopped as it began, to make time for the runs of `eeac4438`.
- Restores of stores at full rate: the probes ran at about 560 transactions a second.
- An archive of gigabytes, or its disks beside those of `eeac4438`. The tables that were upgraded came to 2.5 MB.

## Again at e61c6455

**Question.** Do the promises still hold from outside after the three later fixes, and is failure 1 mended? The lab at full rate again needs one machine of 32 cores.

**Answer.** No answer was wrong, and no commit was lost. Failure 1 is mended: with the same seed and the acceptor away, `Await` gave `ErrLost` within 0.5 s.
A retry whose lost key was at the restored store itself is still *unknown* until that acceptor returns, like any new work there.

| what | runs | passed | size | the host took |
| --- | --: | --: | --- | --- |
| The probes, seven with their earlier seeds | 14 | 8 | 461,288 transactions | 16% to 22% in ten, else 2% |
| The audit's restores, copies, emptied stores, keys and shards, nine on PostgreSQL | 36 | 36 | 900,290 transactions, locks within 3.4 s | 9% to 21% in four, else up to 6% |
| The lab at 30,000 a second: `machine-dies`, `blackout`, `old-disk` and `zone-dies` | 4 | 4 | 6,905,034 bookings, settled within 1.23 s | 4% to 12% |
| The simulator's restores and rivals, with odd, even and resized groups | 3,000 | 2,999 | 500 seeds from 96,170,001 within each of six ranges | up to 6% |

All 5,063 of the probes' calls of `Await` agreed with the ledgers, and none of their 2,508 keyed retries ran again or was refused. The audit counted waits of open-21 (387) and core-14 (63).

- **Seed 13096170210: a store began work though no wide quorum had its confirmed name.** It has the same fingerprint at `159c790f` and `eeac4438`, and no issue names it. No outcome was wrong when the oracle stopped the run.
  A thief claimed the right store's identity in generation 20, 0.2 ms before that store confirmed generation 1. Four acceptors of six kept the offer and dropped the confirmation, but saved the store's serving mark, which is all that `unsavedIn` asks for. An offer is not passed on. Whether a second store could then take the name was not tried.
- **Failure 4 came 11 times,** in the six probes that failed.
- **Failure 5 came 14 times,** in both runs that chose the original (seeds 2720745575 and 2402367405). Each time the copy had learned of the commit before the call returned, and the original applied it on its return.
- **`sql-replicas`, `sql-unplugged` and `sql-database-outage` failed at their start,** since the machine had no MariaDB. They are not in the table.

**From reading the fixes.** No wrong answer was found. An `ErrLost` from a store whose name is not yet saved rests on the operator's word that the original stays stopped.
A replica that sees a failover, and hears of the word only after drawing its new mark, still seems to stop for its earlier one, since `isOutdated` needs it to be admitted. That is safe, and was not run.

**Not covered.** No run aimed at core-17007's order of events, or at a former owner that fails over between two questions. Failures 2 and 3, upgrades, MySQL, MariaDB and restores at full rate were not run.
