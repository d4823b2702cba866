# Test runs, and checks that changed

[Testing](../docs/internals/testing.md) describes each kind of run.

## Earlier runs

| | commit | how much | result |
| --- | --- | --- | --- |
| `scripts/test` | 17c25509, 909dea69, f11a41cb | three runs on a busy machine | **All failed.** Five of the lab's tests missed their times at a load of over 100. Two tests met a fault in core-261's first fix, since mended. In the third the disk filled. |
| Simulator | e1cd6f65 to 10739e30 | about 79,000 fresh seeds | **[Four failed](#seeds-that-fail),** for core-9, core-14, core-160 and core-171. |
| Simulator | 13bc0df0, d4bb46d6 | 34,500 and 17,500 fresh seeds, in every mode | **[Three failed](#seeds-that-fail),** and none changed an outcome. One was the simulator's mistake. Two missed P4: core-140, which is fixed, and core-14. Smaller sweeps found core-123 and core-124. The protocol has changed since. |
| `scripts/test` | d4bb46d6 | one run, at a load of over 100 on 32 cores | **Failed.** Five of the agent's tests met [sql-200](bugs/sql-200-a-slow-connection-was-no-room.md). `TestForgedReplayedAndTruncatedPackets` lost four sessions, and `TestKernelLossAndCuts` committed too few. See [too few cores](#too-few-cores). |
| `scripts/test` | 7cbf70a, 2a1857b, ba1cdb5 | three runs on a busy machine, with syncs of up to 1.6 s | **All failed.** One failure was a module that `./verify` did not know, since fixed. The rest were not diagnosed. Most were about time; `TestConformanceThroughPgBouncer` counted 62 for 57 after five statements had timed out. That was the suite's mistake: it left out the parts whose calls had failed. |
| Simulator | 8a404a7 to 5ff48d7 | 14,918 fresh seeds, in every mode | **Two failed:** core-62, a lost commit with too many bad disks, and core-66, a miss against P4. Both are fixed. The protocol has changed since. |
| Simulator | aa30f26 | seeds 11,000,001 to 11,013,340 and 11,100,001 to 11,136,000, and with steps 1,011,000,001 to 1,011,006,660 and 1,011,100,001 to 1,011,124,000 | No failure. |
| Lab | aa30f26 | `draw` 12,001 to 12,020, and with steps 1,000,012,001 to 1,000,012,020 | No violation. The slowest transaction took 3.7 s to settle. |
| Simulator | 4ce47d0 | seeds 9,000,001 to 9,050,000, and with steps 1,009,000,001 to 1,009,050,000 | **[One failed](#seeds-that-fail),** and missed P4. It has since been fixed. |
| Lab | 0648242 | `draw` 1 to 40, 3227 and 4462, each on eight cores; 6,599,628 commits | No violation. The slowest transaction took 4.1 s to settle. |
| [Separate machines](benchmarks-separate-machines.md#400-processes-and-one-group) | 0648242 | power lost on all three acceptors, at 30,000 a second with 400 service processes | No violation. The slowest took 2.1 s. |
| Simulator | 455cf84 | seeds 8,000,001 to 8,050,000, and with steps 1,008,000,001 to 1,008,050,000 | **[Four failed](#seeds-that-fail).** Two were a mistake in the simulator, which e0f52dd fixes, and two were real and have since been fixed. |
| Simulator | 0648242 | seeds 7,000,001 to 7,050,000, and with steps 1,007,000,001 to 1,007,050,000 | No failure. |
| Lab | a5d9616 | `blackout-old`, `blackout` and `old-disk`, at 30,000 a second with three and five acceptors, and at 300 on both SQL stores | No violation. The slowest transaction took 0.7 s to settle. |
| Lab | f9b7f59 | `draw` 9001 to 9048 | One broke P4, at 5.02 s. Since [the fix](starvation.md#a-link-that-loss-has-made-narrow) it takes at most 3.3 s, in 16 runs. The other draws were not run again. |

## Power lost on every acceptor

At f5a504f `harborline` ran for 24 s with real disks, on 23 virtual machines of eight cores: three acceptors, 400 service processes on 16, and the clients on four. The MTU was 60,000.
The acceptors lost power half a second apart, with whatever they had not synced. Both runs had seed 766, and every promise held.

| the first lost power | all were started again | transactions | refused | longest gap, s | slowest to settle, s |
| --- | --- | --: | --: | --: | --: |
| 22.7 s in, by mistake | at 28 s, when the load had ended | 758,615 | 22,386 | 0.7 | 1.2 |
| 8.3 s in | at 13 s | 656,380 | 124,291 | 4.2 | 1.1 |

## Seeds that fail

The first was found at 4ce47d0. The others failed in the same way at 0648242 and 455cf84. The causes are from reading the traces. The first three fail at ea3cd28, and all are now fixed.
Seeds shift with the code, so each of those has a test of its own in [bugs.md](earlier-bugs.md).

| seed | the check says | what the trace shows |
| --- | --- | --- |
| 1009015136 | P4: a service still held a part 5 s after an outcome was owed. | **A real miss.** The transaction was aborted, and its group was retired and switched off. A power cut then undid the service's abort. The heir had one member dead and another on an old disk, and told the restarted service that the group was still only retiring. The service asked nobody about the part. It now asks the heir when a retiring group is silent, and learns the outcome after 16 ms. |
| 8025013 | P4: a client waited 5.004 s. | **A real miss.** The coordinator was cut off from the client and the services. It began a ballot that it could not finish, and the others deferred to it. They now give a ballot half a second, and the client waits 2.5 s. |
| 8003858 | P1: committed, but s1 never voted prepared. | A stolen credential of s0, a participant, voted both ways. The client and the other services were told *aborted*, and then a majority accepted a commit. s1 had sent a prepared vote after it learned of the abort, which the check does not count. It takes a lie. Recovery now keeps the abort that a majority accepted, and s1 no longer sends that vote. [A lie can still split its own transaction](a-participant-that-lies.md) while an acceptor is away. |
| 8019497, 1008010770 | An acceptor accepted below a promise on its disk. | The simulator's mistake, now fixed. Since e1d7384 a starting log syncs its directory once before it has a new manifest, and the simulator took that for the moment at which the copied batch joined the log. Both seeds pass. |
| 3021001397, at 13bc0df0 | A service panicked. | The simulator's mistake, now fixed. The service restarted as its pause ended, and its next life was handed the reports that had waited for the last (`TestWhatAPausedProcessMissedEndsWithItsLife`). |
| 2021003811, at 13bc0df0 | P4: a client got no answer. | **A real miss, and [core-14](bugs/core-14-a-contradicted-majority-waits.md).** A store vetoed, was restored, and voted prepared, so a bare majority had one abort and one commit. Only the missing acceptor had heard the veto, so the simulator does not excuse the wait. |
| 7022001986, at d4bb46d6 | P4: a client got no answer. | **A real miss,** now fixed: [core-140](bugs/core-140-a-resumed-opener-ignored-a-refusal.md). |
| 3023003304, at e1cd6f65 | An acceptor gave up on 128 epochs. | Two bad disks of three, which the simulator takes for one. A replaced machine met only a member that had lost its disk, as in [core-9](bugs/core-9-a-replaced-machine-changes-an-abort.md), and they opened series of their own. That disk was then rolled back, so both that could have voted in them were gone. Somebody else has checked that, and agrees that it is no new bug: the 128 epochs are those of just these four series, the third member was down all the while, and no service prepared a part in them. The [guarantees](../docs/concepts/guarantees.md#disks) count the old machine as a bad disk for such ids. That it took part at all is a miss against D8, and is core-9's. |
| 3023003557, at e1cd6f65 | The only store of a service said that it had forked. | **A real bug:** [core-171](bugs/core-171-a-dropped-mark-looks-like-a-fork.md). |
| 2023005959, at e1cd6f65 | P4: a service still held a part. | **A real miss, and [core-14](bugs/core-14-a-contradicted-majority-waits.md),** as 2021003811 was. A store vetoed, was restored, and voted prepared. Of the three acceptors left of five, two had the abort and one the commit. |
| 25000104, at e1cd6f65 | P4: a service still held a part. | **A real miss, and [core-160](bugs/core-160-a-member-that-missed-a-replacement.md).** Two members of five were down while a machine was replaced, and the other three opened a series. One of those lost its disk, and two went down. All three that were left counted as lost in that series. The seed passes if a member that has missed a replacement is counted, which would bring back core-9's first way. |
| 2027000314, at e1cd6f65 and 0e11b7ad | P4: a service still held a part. | **A real miss, and [core-14](bugs/core-14-a-contradicted-majority-waits.md),** as 2023005959 was. A store vetoed, three of five members saved the abort, and the coordinator died before it told anybody. The store was restored and voted prepared when the client tried again. Of the three members left, two had the abort and one the commit, both in ballot 0. |
| 2030000879, at d5c8d634 | P4: a client got no answer. | **A real miss, and [core-14](bugs/core-14-a-contradicted-majority-waits.md),** as 2021003811 was. The store vetoed, and then voted prepared when the transaction was submitted again, so the two acceptors in reach had one abort and one commit. |
| 2031001469, at 60ab6644 | P4: a client got no answer. | **A real miss, and [core-123](bugs/core-123-one-members-commit-held-up-a-majority.md).** Two members of five were down, only one of the others had the commit, and the store had been restored. |

## On starved machines

Three runs of `peak`, of 20 s each, shared one virtual machine of eight cores, and so offered it 90,000 bookings a second. Three machines did that with each commit.
Each run was offered about 600,000 bookings.

| commit | committed in a run, on each machine | slowest to settle, on each machine | violations of P4 |
| --- | --- | --- | --- |
| 136a0c2 | 39,419 to 52,495; 15,409 to 17,667; 28,496 to 31,208 | 2.0, **5.4** and 3.6 s | 2, in one run |
| 0648242 | 75,454 to 89,772; 36,719 to 43,521; 44,624 to 52,232 | 2.8, 2.5 and 4.9 s | none |

About twice as many commit now, but 4.9 s leaves P4 almost no slack. [The cause](refusing-cheaply.md#where-p4s-slack-went) has since been removed, and the slowest of 27 runs then took 3.2 s.

`hot-rows` had such a machine to itself, with its eight PostgreSQL servers. The load generator ran 40 to 96 ms late at its p99, so these runs show what
starvation does, and do not repeat [the figures from 32 cores](row-locks.md). Each offered about 35,400 bookings.

| commit | runs | committed | failed before the burst, at 700 a second |
| --- | --: | --- | --- |
| 136a0c2 | 6 | 6,593 to 11,513 | 52 to 67% |
| a3c0dac | 6 | 11,556 to 14,900 | 11 to 39% |
| 0648242 | 9 | 10,739 to 16,981 | 13 to 46% |

## Checks that had become looser

A review at 42e4503 found that these commits had each loosened a limit, a workload or a rule. The table says what became of each. Where the
earlier check failed, the system was changed and not the check.

| commit | what it loosened | now | run it |
| --- | --- | --- | --- |
| c0cdcb7, with 00eb237 and c5061b5 | The audit excused a client's wait if a disk had been lost since the id's *epoch* began, even before the id was minted. P4 was reworded to match. | **Restored.** A loss is dated against the id, for answers as for locks. The excuse for the `strict` setting went with the setting. | `go test ./verify/audit -run Checker` |
| fa7d401 | The simulator counted retention from when any F+1 disks held a list, even one that was later replaced. | **Restored.** It counts from when the list was saved, which under the new rules is when all the disks hold it. | `go test ./verify/sim` |
| e384f05 | Sixty silent peers could be sent 650 packets a second, and not 300. | **Restored,** with [a change to the link](idle-sessions.md) that has a price. A new test covers the reason for that commit, which was P4. | `go test ./internal/transport -run 'AtLeisure\|SilentOnes'` |
| 38fbe33 | An idle session could send 310 packets a minute, and not 130. | **Restored.** The keepalive is a second again. So the demand that idle sessions find a restarted listener in 500 ms, which was made for the witnesses, is now for a second. | `go test ./internal/transport -run IdleSession` |
| 6ec7b10 | The simulator let a bare majority trust a restarted disk for a second longer after a member had been out of reach. | **Gone with the mechanism,** in bf4c7e7. No disk is trusted, and the simulator concedes no second outcome. | |
| 1ee6f0a | The simulator gave a witness longer to reach a replaced machine. | **Gone with the mechanism,** in bf4c7e7. There are no witnesses. | |
| 2aea848 | The example's kill steps allowed two aborts for each victim, if another acceptor had begun a ballot. | **Restored.** They demand a commit at the first try. That is more than P3 promises: [a coordinator that stalls](agent.md#a-wrong-guess-in-the-examples-test) for 400 ms at that moment fails them. | `go test ./examples/harborline -run 'Harborline$'` |
| 011b1d5 | The archive could take twice what it retains, and not 1.5 times. | **Restored,** on the first workload. That failed, so [small archives have smaller tables](archive.md#layout). | `go test ./internal/storage/archive -run SmallArchive` |
| d95e367 | The same test got a shorter run of larger lists, and an emptied archive could keep 12.6 MB, and not 3.3. The damage test flipped half as many bytes. | **Restored.** Both workloads run. 6b649bb had already restored the damage test. | `go test ./internal/storage/archive -run 'LevelsOff\|Damage'` |

One rule of the lab was too strict, and has been loosened on purpose. It demanded an answer within 5 s for a client whose round trip the
scenario had itself made longer than that. [Only that case is excused](../verify/lab/README.md#what-is-checked), and locks are timed as before.
`go test ./verify/lab/check -run Delayed` shows where the excuse ends, and [the journal](checks-restored.md) has the alternatives.

Someone who wrote none of them has [reviewed these and every other change to a check](review-of-changed-checks.md) since 42e4503.
Not every verdict is favourable.

## Checks that were changed after they failed

Each change in this section was reviewed by someone who did not write it. The audit's own are in [audit.md](../verify/audit/README.md).

- **9856286, `merge` with a clock that is ahead, is right and no less strict.** It only removes deaths that did not happen, and with
  them the excuses that they gave. It takes the offsets on trust, as before. `TestSeparateMachines` fails without it.

A test of the SDK was also changed after it failed, in 084aae6, and reviewed by someone else. **It was wrong, but its replacement
was less strict.** It demanded that one `Submit` be refused while a service is down, though one that has failed over may be aborted.
Asking only `Commit` let through an acceptor that aborts every first try. The next version, 835ac4e, excused seven aborts unseen, and so
let through one that aborts half of them. `TestBadInputReachesNoService` now makes the first demand again, and repeats a try only if
an acceptor was seen to stall during it. `TestAPanicCostsOneTransaction`, which failed because a failover can lose an abort's cause, does the same.

That change, e996013, was reviewed in turn by someone who did not write it. **Both tests were wrong, and the replacements are as strict**
but for the excuse itself. P3 allows the abort, and `CauseAbandoned` documents the lost cause, though the table in guarantees.md did not and now does.
With a fault planted, they failed in 10 runs of 10 when every first try was aborted, in 8 of 20 when half were (there is one try, as in
the original), and in 10 of 10 when a panic's cause was dropped. The excuse is wider than it need be, since a stall seen by any of the tests
that run in parallel counts. But it only buys another try, which must give the right answer.

A change to the simulator's rule for witnesses, after seed 1504 had failed at 96a5e75, was reviewed too. That rule went with the witnesses.

## The lab's tests run alone

At 86c9e67, beside seven other packages, `TestSeparateMachines` failed once. Every promise held, but its services made no sync in its window of three seconds, and the disk took up to 202 ms to sync.
A slow write of the diary gives just that failure, and is [fixed](bugs/time-20-the-lab-lost-a-lifes-syncs.md). With eight copies on three cores, the test failed 4 runs of 24 at df0bf7a, and 4 of 24 after the fixes.
`scripts/test` now runs `verify/lab` after the other packages. The test itself is unchanged.

## A cut-off etcd coordinator

`TestEtcdCoordinatorsTakeOver/cut` failed now and then, with locks still held at the end. The history showed why. TCP delivered the clients' old submissions three seconds after the network had healed, and after the drain.
The baseline's coordinator had not yet heard that its lease was gone, and began them. It now ends its boot after six seconds without a renewal. The test is unchanged, and Keelwright has no part in it.

## An id from one member, by chance

`TestNewWorkIsRefusedBeforeADiskThatTheMajorityNeedsFills` once waited 30 s for an id from a member that its client did not prefer. A client explores that member once in 1,024 tries, and the set-up made only 1,200.
It now makes a thousand at each poll. A second reader found the four tests that share this set-up as strict as before.

That test's control was also refused once as busy, on a busy machine. That refusal means that the two members with room could not reach each other. The set-up had waited only for each to have a majority, and now waits for that link too.
We inferred that cause from the code, and it was the wrong one. The link had fallen silent for a moment, which is [record-20](bugs/record-20-a-stall-beside-a-low-disk.md).

## Too few cores

We ran the tests that keep real time with the race detector, on one to four busy cores, and with their processes stopped now and then. That found one data race, [ops-40](bugs/ops-40-a-connection-was-touched-after-its-return.md), and these.

| test | cause | change |
| --- | --- | --- |
| `TestKernelLossAndCuts` commits too few | Three copies on one core show it. The rest are refused as *busy*, since 250 bookings a second are more than that can do. | None. |
| `TestForgedReplayedAndTruncatedPackets` lost four sessions | Not seen again in over 200 runs. A hung disk does not do it. A session ends after 2.5 s of silence, so we suspect a stall of that length. | None. |
| The same captured no live packet | A slow handshake repeated itself, and took all twelve places. | Each kind has twelve. |
| A replacement was refused in a test's set-up | Probably the two survivors had no link yet. | It waits for that link. |
| The agent's tests of sessions | A try that was repeated added to the same transcript. | The last try is judged. |
| Those, and the command's tests, ran out of time | On a large machine they all began at once. | Four and eight run at once. |

With about one core or less, `TestUpgrade`, `TestKillAtEachStep` and `TestAHungHandlerLosesItsLocks` missed their times once each. They are unchanged.

## The last full runs before 28b0bb78

| | commit | how much | result |
| --- | --- | --- | --- |
| `scripts/test` | 8dd6dd6e | one run, in a fresh clone, on a quiet machine with the tools installed; 672 s | Passed. [Three runs before it](test-runs.md#earlier-runs) had failed. |
| [Audit](audit-findings.md#the-whole-audit-at-8dd6dd6e) | 8dd6dd6e | all 173 scenarios, once each; 3,046,915 commits | **163 passed and 10 failed.** None gave a wrong answer. Four failed for check-10, and five for lang-12. In one, a dead replica's locks were held for 6.4 s while MariaDB's tables were being optimized, which is since fixed. |
| Planted bugs | 8dd6dd6e | all 200 | Each was caught. |
| Simulator | 60ab6644, d5c8d634 | 11,500 fresh seeds on the present protocol and 21,000 just before core-250's fix, in every mode | **[Two failed](test-runs.md#seeds-that-fail),** and neither changed an outcome. They missed P4, for core-123 and core-14. |
| [Model](../verify/model/README.md) | e1cd6f65 | all 31 of `-large`, all five of `-huge`, and the model of steps with six runs | No violation. |
| Lab | 8dd6dd6e | `blackout`, `blackout-old`, `old-disk` and `two-disks`, at full length; and `endurance` for its 20 minutes, but at 5,000 a second and beside the audit | No violation. The slowest transaction of `endurance` took 1.8 s to settle, and an acceptor took at most 366 MB of memory. |
| Lab | f5a504f | `draw` 13,001 to 13,024, and with steps 1,000,013,001 to 1,000,013,024, each on eight cores; 5,328,172 commits | No violation. The slowest transaction took 3.6 s to settle. |
| Lab | 0648242 | `two-disks` and `two-disks-of-five`; and at 5,000 a second `blackout`, `blackout-old`, `old-disk` and `grow`; each on eight cores | No violation. The slowest took 2.6 s. |
| Lab | 0648242 | `peak` and `hot-rows` on [machines that are far too small](test-runs.md#on-starved-machines), nine runs each | No violation, but the slowest took 4.9 s. |
| [Separate machines](test-runs.md#power-lost-on-every-acceptor) | f5a504f | power lost on all three acceptors, at 30,000 a second with 400 service processes; two runs | No violation. The slowest took 1.2 s. |

## Fresh seeds once a mark covered commits

20,700 seeds ran in blocks of 100, from 800,000 and from 900,000 within each of 17 ranges: every kind with odd and with even groups, and three kinds with groups of differing sizes. About 15,000 ran at 0244b0f6, and the rest just before it. Three failed, and none changed an outcome.

- **10000900500 and 10000900539.** A series named a dead disk for a healthy member, which is [fixed](even-groups.md#what-is-left).
- **4000900217.** Two empty disks opened a series while the third was away, and one was emptied again. That is the limit [core-20](bugs/core-20-a-second-founding-leaves-locks.md). The simulator does not excuse it, so this seed still fails.

After the last two fixes only 200 seeds were run, and they passed.

## Fresh seeds at af61f957

| kind | seeds | failed |
| --- | --- | --: |
| ordinary | 500,001 to 502,000 | 0 |
| steps | 1,000,500,001 to 1,000,500,600 | 0 |
| restores | 2,000,500,001 to 2,000,500,800 | 0 |
| rival stores | 3,000,500,001 to 3,000,500,600 | 2 |
| even groups | 10,000,500,001 to 10,000,500,600 | 0 |

That is 4,600 of the 20,000 that the new rules should have. Neither failure changed an outcome, and both have since been fixed.

- **3000500258.** A failover has the original ask for its name afresh, with a new mark, and for that moment no live writer serves. A copy that lacks no mark asks at the same instant, and both post that they take over.
  The original then finds that it lacks the copy's mark, and since it has served before, it reports a fork. Its old mark now counts as live for a newcomer, and it does not wait for the newcomer (`TestACopyThatStartsDuringAFailoverStopsOnlyItself`).
  With only the first half, a true replica and the original waited two seconds for each other.
- **3000500402.** A hostile service has been revoked, one acceptor has a bad disk, and two of five are away. One acceptor repeats an inquiry at ballot 5, though the others have promised ballot 8, and the part stays held.
  It looked like core-14, and was not: the store had no name, and so answered nothing. The thief had taken some acceptors to generation 1,063 and left others at 4. Offers are not passed on, and a step is at most 1,024, so the operator's word suited no majority.
  An offer now ends the generations that are 512 or more before it, at every acceptor (`TestOneWordSuitsAcceptorsWhoseOffersAreFarApart`). To offer the nearest generation within the step was rejected, since a mistyped word would then be spent at every start.

## A commit after a Prepare that failed, at 54dc6a00

`TestAReplacedMachineThatCameBackChangesNoOutcome` failed in one of two full runs, while other tests loaded the machine too. Its store holds the part, returns an error from `Prepare`, and cannot abort. The test expects an abort, and the client was told *committed*.

By reading, a held part cannot be vetoed, so its "no" takes a higher ballot. If that ballot has to ask the services, the store reports the part as held, which counts as a vote of prepared. The outcome would then be whole, but
`Store.Prepare` says that any error votes no. This was not reproduced or traced, and the test stopped before it looked at the store. It has since been [traced](a-held-part-is-a-vote.md).

## Two planted bugs that nothing caught, at f885d346

Every test passed there, but later rules had hidden two planted bugs. Another reader found both changes stricter. `TestAMoveWaitsForAPartFromBeforeTheSplit` still holds a part across a first move.

- `unmet-service-does-not-exist`: bindings now also reach a new machine in `Entrust`, so its story holds that back too.
- `slot-not-drained`: a process's first move now waits for every held part, so the test holds its part across the second.

## A veto that only an absent member had heard

Retractions changed the draws, and seed 2000000009 then failed P4. A store vetoed a part, two of five acceptors accepted that abort in ballot 0, and its proposer went away with another. The store was restored, and voted prepared to the last acceptor, which accepted a commit.
Either value may have been chosen with the two that are away, so no design can decide. The guarantees list that wait: a restored service contradicts the acceptors.
The oracle excused it only if a member of the majority had heard the veto from the service itself. It now also counts a member that has that abort of ballot 0 on its disk. **This excuses more than before,** and only where a commit stands beside such an abort.

## 30,000 fresh seeds at d365d9fb, with retractions

They were 1,500 from 62,000,000 within each of 20 ranges. One failed, and changed no outcome.

**23062000478.** An emptied store was accepted by an operator's word while two acceptors of five were away. When they returned, it was turned away again for a commit from before the word.
We first guessed that only the absent members knew of that series, and then that the mark had no room for it. Both were wrong: the others had named it, among 42. It has since been [traced](marks-of-a-returning-acceptor.md).

## 62,500 fresh seeds at b633fa1b

Three quarters were ordinary, from 71,000,000, and the rest were from 71,000,000 within each of 20 other ranges. We meant to run 100,000, and stopped to leave the machine to the audit. Three of these failed, and none changed an outcome.

- **23071000690.** A restored store lacked two commits of a group that had no majority. The other group admitted it 0.2 s after its start, just as one member of the first was listing them.
  The seed passes at 2497dd81 only because its draws have changed. To have every newcomer wait up to two seconds for every group, as the first on a word does, takes one condition out of `Participant.advance`.
  That passed 450 seeds of rival stores and the simulator's tests. But `TestNoKeyIsFreeUntilEveryGroupHasShownItsCommits` demands that a service works at once while a group is away, and nobody else had checked the change, so it was left out. It is the thing to try next.
- **71027067.** A forged claim took the name of a service that shares its store, as in [core-124](bugs/core-124-a-stolen-name-stops-its-neighbours.md).
- **71025461.** A lock outlasted five seconds after two disks of three had been emptied, several times each. That is more than F, but the oracle does not excuse it, and it was not traced.

## 20,040 fresh seeds at 303cef1f and 9192646d

The simulated code is the same in both. Of these seeds, 12,680 ran at the first commit, from 92,000,000 within each of 24 ranges and from 92,500,000. The other 7,360 ran at the second, likewise from 93,000,000 and 94,000,000. One failed: [seeds-17002](bugs/seeds-17002-a-restored-store-was-served.md).

In the first 15,200, the simulator's marks counted what is already known. Waits that break P4 were 3,404 under [open-24](bugs/open-24-a-noticed-old-disk-loses-its-vote.md), 1,809 under [record-8](bugs/record-8-lookups-wait-with-a-majority-up.md), 5 under [core-14](bugs/core-14-a-contradicted-majority-waits.md), 4 under [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md) and 1 under [open-28](bugs/open-28-a-service-that-is-down-after-a-blackout.md). Outcomes changed only within two limits: 18,661 under [core-8](bugs/core-8-more-than-f-old-disks.md) and 3 under [core-2](bugs/core-2-a-lying-service-changed-a-told-outcome.md).
