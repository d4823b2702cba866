# A review of the checks that changed after 42e4503

Every change below was reviewed by someone who did not write the change. The list comes from the diff against 42e4503, of the tests,
transcripts, checkers, scenarios, model and guarantees, and not from the commit messages. That matters: two tests had lost their point
with no edit to them, because the code changed beneath them. "Planted" means that the fault was put in and the check was seen to fail.

The corrections that the review made itself (df84e44, 0c55e77, e362c2e, eb921e6 and 8a37a89) only tighten. One of them went too far: in seed 10777 a hostile
service claimed to have settled, and its own honest store then aborted an expired commit, which [security.md](../docs/concepts/security.md) allows. That case is excused again,
once the retention has passed. The review covers everything up to 6acca55. [A second review](#a-second-review) covers these corrections, and what came later.

## Faults that it found in the system

| | what happens | state |
| --- | --- | --- |
| 0b5b76b | To meet the restored limit of 300 packets a second, first dials slow down while dozens of peers are silent. Its new test passes because it stops at 500 seeds. Of 5,000, five take over 5 s just to connect, and the slowest 6.8 s. Without the change the slowest takes 3.3 s. So a service that restarts with locks, among 58 unreachable acceptors and 20% loss in runs, can miss P4. | Narrowed by f4fd6fe: once one member of a group answers, the others are dialled at the old pace. A group with only one member in reach, or none yet, is still dialled slowly, and no test times a whole group. |
| f2e204f | A transaction that was saved before it was submitted waits at the client with no bound. In `TestSlowLinksBetweenAcceptorsSetOffNoDuels`, with its higher ballots put back, a client waits 9.8 s while everybody can talk. Before that commit it waited 2.2 s. Locks are not affected. | Fixed by 76913f9 for that load, and the test has its higher ballots again. Under lasting overload such transactions still wait without an answer; see [the guarantees](#the-guarantees). |
| ac8d07c | Its own new rule, that one bad disk loses no epoch, failed in 8 of the simulator's 200 fixed seeds at ad6999d. | Fixed in the system by 442d213, with the rule unchanged. |
| 7895e2b | The simulator lets a store keep for good the fence entries of a service whose credential was stolen. Without that excuse, about 1% of runs with a hostile service fail. The entries hold no locks. | Open, and small. |

## The checks that had become looser

| loosened by | changed by | verdict |
| --- | --- | --- |
| c0cdcb7, 00eb237, c5061b5 | c56eee4, bdeb915 | **As strict as before.** A loss is dated against the id or later, for answers as for locks, and P4 has its first wording. |
| fa7d401 | 8323c10, 7895e2b | **Restored, and then partly loosened again,** though 7895e2b calls it stricter. It counted retention from when any F+2 disks held a list, which is earlier than "saved" in runs that wipe many disks. eb921e6 restores it, and 600 such runs pass. Planted: half the retention fails 78 of 200 seeds. |
| e384f05 | 0b5b76b | **The limit is as strict, at a price in P4;** see above. Planted: the earlier pace sends 1,260 packets and fails. |
| 38fbe33 | 05eb7e7 | **As strict as before.** Planted: a keepalive of 400 ms fails. It does loosen another limit, from 500 ms to 1 s, and that is right. That one was added after 38fbe33 for the witnesses alone, and no keepalive can meet both. The test now also restarts the listener at the worst moment. |
| 6ec7b10, 1ee6f0a | bf4c7e7 | **Gone with their mechanism.** The file that held both excuses is deleted, and no second outcome is conceded. |
| 2aea848 | d0ccd20 | **As strict as before:** both files are byte for byte what they were. It demands more than P3 promises, so a stalled machine can fail it. |
| 011b1d5, d95e367 | 73c4048, fce1f7c | **As strict as before,** in workload and in both limits. Planted: tables of 2 MB leave 16.3 MB and fail. |

## The lab

| | verdict |
| --- | --- |
| 9d82e92, a delayed client | **Right, but wider than it had to be.** It excused the answer once a majority's links were delayed, though one quick link is enough. With two links of three delayed by 3 s, no booking took more than 125 ms. 0c55e77 excuses it only if every member's link is delayed. Locks are timed exactly as before: their clock never reads the delays, and a new case shows that a delay's start and end do not restart it. |
| 554d7c6, drawn faults | **Harder.** A storm is 14 s and not 9, but its faults are longer too, so they overlap about as much. A service counts as down while its crashed database recovers, which is the rule for any killed database. |
| 0c91b2d | **No check is looser.** The test of pinning went with the pinning. |
| 3256aac, kills at each step | **As strict.** There are 30 steps and not 20. No script now walks a higher ballot with one acceptor silent, which the simulator covers. |

## The simulator (bf4c7e7, 3256aac, 7895e2b, 32cd65c)

It is much stricter on the whole: it concedes nothing, and times P4 throughout. These are its exemptions.

| | verdict |
| --- | --- |
| In a higher ballot, F+1 sound disks no longer made a value "saved". | **Looser than needed.** A value that nobody was told can now be overturned through a bad disk, but only so. eb921e6 demands that it stand while those disks keep it. Planted: ignoring accepted values trips that in 16 of 200 seeds. |
| Nothing was checked of a transaction that names a hostile service. | **Wider than needed.** eb921e6 demands the other services' votes, F+1 disks, and that the other services' fences drain. Such a transaction may still have two outcomes even if no lie was told about it. Planted: 200 seeds do not notice a commit on one service's word, and `FuzzVisitors` does. |
| Switching a retired group off restarted P4's clock. | **Looser than at 42e4503.** Mended in eb921e6. |
| Only epochs that had been offered or closed had to drain. | **Slightly looser.** eb921e6 adds those with an accepted list. |
| Over 50 ms of jitter or of sync time counted as a cut. | **Wider than the guarantee.** It is 200 ms since eb921e6. Over 20% loss still counts as one, and so does a single message that is held back. The lab allows neither. |
| A lookup by id alone may wait if only the bad disk knew. | **As narrow as the guarantees' own words.** 32cd65c mended a false alarm in it, which the review met too, and is right. |
| Runs that wipe many disks are owed P4 only by a majority with at most one of them. | **Stricter.** They were owed nothing. |

It does not time a transaction that has a participant down while only F+1 acceptors can talk. P4 does not cover that, but the guarantees say that it is decided unless one of them has restarted.

## Other tests

| | verdict |
| --- | --- |
| `TestAQuietStoreTrimsItsLog`, through d32a7c5 | **It could no longer fail.** Its length was tied to a constant that fell from 600 to 120, and it passed with the periodic flush removed. df84e44 restores the length. Planted: it now fails. |
| `TestSlowLinksBetweenAcceptorsSetOffNoDuels`, through bf4c7e7 | **It lost its point.** It ran 1,500 higher ballots at 42e4503, and none once a decline went in ballot 0. With them put back it failed, until 76913f9. The change of 97a1bbf, which keeps its load from being refused, was right. |
| f2e204f, `TestProcessesShortOfCPU` | **Looser, after it failed.** A collapse near the end would have passed. 8a37a89 demands a commit in the last second again, and in the last two with starved participants, which is still looser than at first. Its case of saved transactions gives up on each call after 2 s, so it does not time them. |
| fec81bc, `TestInventedIDsStopCostingAnything` | **Rightly changed, and looser in amount.** The early closing that it demanded was the defect. But a flood may now cost an open epoch 51,882 records, where 2,000 ids used to close it, and no limit said so. e362c2e adds one. Planted: a larger share fails. |
| fec81bc, `FuzzVisitors` | **Its first draft was wrong for this design,** which believes a veto. The excuse covers one service's own transactions, and any report of that service counts as a lie. A commit without a vote is never excused. Planted: that fails. |
| 7c8b466 | **Stricter.** A commit of a part that was never held must now be reported. |
| 068212b | **As strict.** Planted: keeping forgotten epochs fails, in memory and in the tables. |
| 1555180, `keelwright conform` | **Looser in two ways, both needed** to pass a correct service: failed calls are repeated for 3 s, and an overlapped prepare may fail. The repeats apply to cases with no overlap too, as the agent's do. The six earlier flaws are still caught, and eight more. |
| bf4c7e7, transcripts | **As strict, but for one story.** Waits became decisions, and a closing now waits for F+2, which is the new design. The story of a commit that was told before a wipe was dropped; e362c2e puts it back. The operator's stories moved to `every_disk_lost`. |
| bf4c7e7, other tests | **Sound.** `TestIsQuorum` moved to package `quorum`. `TestSafeList` follows the new order of ballots, and a list may name more services, which only keeps it longer. The deleted tests were of witnesses, vouching and `strict`. |
| 3256aac and dfa399c, the console | **Stricter.** |
| 8cfd60c | **As strict.** It expects another exact status, and the acceptor must still stand in. |
| efb5150, 203feeb | **They change how a scene is set, and no demand.** The first was a wrong guess, as the second says, and its extra restart is harmless. |
| f950824, `TestRecoveryDoesNotQueueBehindItsOwnPrepare` | **Rightly narrowed.** The conflict that it demanded of every prepare was the defect, and a new test demands the veto. |
| 742f2cd, 54655c5, 1407cd1, ce8d3a6, f4fd6fe | **No demand changes.** |

## The model (94b9254, cf97b55)

**It is stronger than before:** it has liveness, 47 mutations in place of 20, and a bad disk that may say anything. It now calls the real quorum
rule, so a mistake there is explored and not copied. Its README names its assumptions. These deserve a reader's care:

- It has one transaction, two participants and one series. What happens between series, such as catching up, is checked by the simulator alone.
- It assumes that no ballot is used twice. Liveness means that one fresh ballot succeeds, so duels and timers are outside it.
- Five acceptors with a moving bad disk are covered for one ballot only. The larger search was dropped when it did not finish, and the README says so.
- The mutation in which a participant settles an epoch that it still holds is gone.

## The guarantees

P1, P2 and the rules for credentials, failover and a starved machine are as the customer asked. **6b14373 makes P3 stricter,** though its
sentence is inexact: a service that has already been away for a second is refused at once. These are weaker than the customer's words:

- **Two waits of a lookup are not proved necessary.** One is a stated choice. The other is for a first service that does not exist. 42e4503 answered that
  lookup, and 5ec16cb added it to the guarantees after the audit had failed on it. Neither holds a lock.
- **"Can talk" asks for a round trip well under a second,** where the lab asks only that processes run and are not cut off. That is older than this review.
- **"Saved" is not quite final until it is told.** F+1 disks may hold an abort that nobody has heard of, and one bad disk can then let the transaction commit. No client or participant can see that.
- **A service that lies can split a transaction in which it has a part,** and a client can split its own with 2^48 work, where it took 2^64. The rule for credentials allows both.
- **A service behind the agent may keep a hung call's locks,** as before. Since f950824 it also "counts as down" if that call has locked the part's record. That
  sentence was added after the audit had failed, and it narrows P4, since the service runs and can talk.
- **A saved transaction may get neither an answer nor a refusal under lasting overload** (a4bdbd7). It is unsent and holds no locks, but the lab's rule for a waiting client would report it.

## A second review

This reader wrote none of the product, the audit or the first review, and read only tests, checkers and documents. No faults were planted, except where a row says so.

### The audit (b49a876)

**On the whole it is much stricter,** as it says: a bad disk used to excuse every wait, and now excuses only some lookups. These are its exemptions, and the changes that followed a failure.

| | verdict |
| --- | --- |
| `force` goes on to lose every disk. | **Right.** The stage with two lost disks is kept, with its rules. But a successful `force` now has to be seen only once all three are lost, so forcing with one disk left may go untested. |
| `fair-refusal` skips an id whose group has lost every disk. | **Right, but wider than it said.** It also skipped any refusal in the five seconds *before* the last loss. That is mended, with a case in `TestChecker`. The refusal's cause is still misleading, since all three acceptors are serving. |
| `no-needless-wait` allows a restart one second. | **Generous, and it departs from the guarantees.** The failures came within 53 ms of the launch. The guarantees say "restarted since the transaction began", and the system waits for one just before it too. P4's own rules do not use the allowance. |
| It lets a lookup wait for its first service. | **A little wider than the guarantees,** which add that no acceptor has a record of the transaction. That cannot be seen from outside. |
| It does not count a service that does not exist as up. | **Right.** The record of `sql-unsent`, seed 3843037899, passes with it. |
| The impatient scenarios wait 10 s more before they stop. | **Right.** In the failed record (seed 476165696) the handler took its lock 1.2 s after the rig had stopped its agent. Locks are still timed from their grant. |
| A lookup may wait for a bad disk. | **Wider than the guarantees, and narrower than before.** An outsider cannot tell whether the bad disk alone knew, so it excuses any that no service has learned since. Each is counted. |
| A repeated `Submit` to an agent counted as a lookup after any answer. | **Too wide since e8f1826,** which has the agent keep a refusal. It now counts as one only after an outcome, a restart or 30 s. The two records of finding 11 still fail. |

### The first review's own commits

| | verdict |
| --- | --- |
| df84e44, 0c55e77 | **Stricter.** The lab's clock for locks still does not read the delays. |
| e362c2e | **Stricter.** The limit of 52,000 is fitted to the 51,882 that were seen, so it catches growth and does not show that the cost is acceptable. |
| 8a37a89 | **Stricter than its parent, and still looser than at first** for starved participants: 2 s and not 1 s, chosen after seeing 1.3 s. It says so. |
| eb921e6 | **Stricter in every part.** |
| 6418830 | **Needed, but wider than its reason.** Seed 10777 fails at 2491eea and passes there with this change. But a hostile service can claim to have settled only for itself, and the change excuses the stores of the transaction's other services too. Limited to the stolen service's part, that seed still passes, and so did 1,585 others at 6418830. That narrowing has not been made. |

### Changes after 7898294

| | verdict |
| --- | --- |
| 8cc1c96, the simulator | **Looser, after a failure, and outside the promises.** Seed 53695 fails without it and passes with it. It applies only in runs that wipe many disks, and only to members that include two bad disks, which is wider than its subject's "every disk". Runs with one bad disk are timed as before. |
| c5138ba, the simulator | **No rule changes, and it adds a fault that could catch nothing before.** It changes some seeds' plans, so a sweep from before it says nothing of the same seeds after it. In some runs the new quiet spell replaces the ending in which a minority stays dead. |
| f220095, the lab's meter | **As strict.** It lengthens the workload after a failure, but the meter was at fault, and the test still demands that each cost is above zero. |
| e8f1826, the agent's test | **As strict.** The expected answer follows the documented change, and the abort is still demanded, of a lookup. |
| 0258c55, fa3c69e, 0ed9239 | **Stricter.** They add transcripts and planted bugs, and "caught up" now also means that no epoch is lost. |
| 3d2a933, the guarantees | **Right.** It takes two exceptions out of P4's wording and lists them as misses. They are still misses, so the system is weaker than P4 in those two cases. |

### A first service that does not exist

With an acceptor away, a lookup by id alone gets no answer if the transaction's first service does not exist. The audit's rule `no-such-service` failed on that in 14 of 62 scenarios.

**P4 allows the wait.** It is for "whenever a majority of acceptors and all participants can talk". A service that a transaction names is one of its participants,
and one that does not exist cannot talk. No lock is held and no answer is wrong. The demand that a wait be proved necessary is for cases that P4 covers.
The audit demanded an answer only because it takes a node to be up until it has been stopped. The other reading, that such a service is no participant at all, would promise more for a name that is
mistyped than for a real service that is down.

So the audit now treats that service as down, for a call that gives only the id and for no other. It still demands the answer five seconds after F+2 acceptors can talk, even if one has a bad disk, and it counts each use of the excuse.

**This makes the audit looser, after it failed, and the behaviour is worse than at 42e4503,** which answered. A client with a typo that follows the advice to "call `Lookup` until it answers" waits for as long as the acceptor is away.
The reader who judged this also made the change. The next review checks it.

## A third review

This reader wrote none of the product, the audit or the earlier reviews, and read the code as well as the tests.

### The excuse for a first service that does not exist (0dafa1f)

**The rule is as strict as P4 requires. It is not as strict as the rule that it replaced.** P4 is owed only while all participants can talk, and the transaction names one that cannot.
The excuse reaches no lock, no outcome and no call that names its services, and it ends five seconds after F+2 acceptors can talk. Planted: `TestChecker` fails if it is widened to a `Submit`,
to every lookup, to when all acceptors are up, or to when F+2 include a bad disk. The commit's other two changes only tighten.

**The excuse is a little wider than needed.** The guarantees allow the wait only if no acceptor has a record of the transaction. The audit also excuses a lookup that the same majority has
already answered, which an outsider could see. And it excuses a repeated `Submit` to an agent that has restarted or has held it for 30 s, whose caller cannot follow the advice to name the services again.
It was used 10 times in the run at f25a1db. The system is still worse here than at 42e4503.

### The last fixes

| | verdict |
| --- | --- |
| f8b1125, long queues | **No test or promise changes.** It adds two tests, and each fails with its part of the fix taken out. A link counts as congested sooner, so more work may be refused as busy, which P3 allows. |
| f25a1db, missing lists | **No test is edited, and the guarantee is simpler and no weaker.** Its test fails with the fix taken out. The audit's scripts wait for that signal, so they now leave more time between bad disks, and none tries an unnoticed old disk with a second bad one ten seconds later. |
| f25a1db, `replace` | **It broke `replace`, and no test noticed.** With two machines of five dead, the first replacement had not ended after 75 s, and the second was refused. With three, one that had once rejoined and another that had restarted, the dead one could not be replaced. And with one of five away, a restarted member still showed missing lists after 80 s. None of these happens at f8b1125. |
| d946ed3 | **It mends those three,** as the same trials with real processes show. Its test covers the count, and none covers the refusal. It lengthens the documented wait after a lost disk from five seconds to half a minute. `replace` does not refuse while a disk that may be silently old is catching up, so there the operator must read `status`. |

### Does f25a1db close finding 12?

**Yes, for an operator who waits until every acceptor is serving and shows no missing lists.** Reading found no moment at which they all do while an old disk has yet to catch up. This is an argument, and not a proof.

- The restarted acceptor shows at least one missing list until F others have told it their series.
- Its boot is new and random, so it counts every open epoch of every series from before it started, and its peers always have some open.
- Those close only with F+2 acceptors, of whom one besides itself was in any majority that decided something. That one knows the series, and counts it too once it hears of the new boot.

d946ed3 stops counting for a member that has not been heard from, and the argument does not rely on that count. Three reservations remain.

- **"Every" and "serving" matter.** An acceptor that is cut off from the restarted one shows none missing, and so does one whose disk has failed. The guarantees and `rejoin --help` say only "no missing lists".
  The simulator asks for more: that all have reached each other for a second.
- **The signal was fixed, and not the exposure.** A second disk that fails by itself within that half minute can still turn commits into aborts. The guarantees promise nothing there, but they say only
  that two disks *known* to be bad make transactions wait, and never plainly that an unnoticed one can make an answer wrong.
- **In finding 12 a sound acceptor that knew the commits was up.** A closing that knows of one lost disk could wait for every member that it can reach, and does not.

## The checks that changed after 136a0c2

An independent reviewer, who wrote none of the code, read every changed test, checker, scenario and promise in the diff from 136a0c2 to c6805bc.
"Planted" means that the fault was put in and the check was run. The other verdicts come from reading.

### Tightened by this review

| | verdict |
| --- | --- |
| 7446d65, the simulator adds a group again | **A documented step, but wider than its reason.** It went by what the members said, so it would also have helped a sound disk that had forgotten the layout. Since 173baa1 every running member must have lost its disk. 3,000 fresh seeds pass with that. |
| 1162f82, the dial's limit of 7 s | **No older case changed, but the new one checked too little.** It would have passed if every start after the first 500 had missed P4. Since 346e8f8 it runs the 10,000 seeds that the guarantees cite, and allows their 8 misses. (A first draft applied that rate to 2,500 seeds, which hold 3 of the 8.) It is still a miss of P4. |
| 9399552, the lab's durable write | **A power loss still loses what it should, with two blind spots.** Planted in the real lab: a vote before its sync, an acceptor's answer before its sync, a store that never syncs and a log that uses a plain write all fail. But a durable write forgave a file's earlier unsynced writes. ccf2eb3 refuses that, and a new segment that is never synced now fails. And the lab has to take the write's durability on trust: `log-never-syncs` passes there, since it edits a path that Linux no longer takes. The simulator and store conformance catch it, and `internal/storage/wal/direct` catches a missing `O_DSYNC`. |
| e6032d7, any incarnation's answer saves a reach | **Right.** A majority of the members hold the reach and at most F members have bad disks, whichever incarnations answered. But nothing guarded the condition that is left. Planted: taking the opener's own answer for enough passed the core's tests and 200 seeds. 0db7d7f catches it. |

### Looser, for a stated reason

| | verdict |
| --- | --- |
| 58d55bc, a wide quorum is all five | **Looser for five where P4 promises nothing, and stricter in P1 and P2.** Four of five no longer close an epoch, or decide without any participant. P4 as the customer words it is still demanded of every bare majority, now with two bad disks in it. Planted: a bare quorum that needs four of five fails the fixed seeds on P4, and a wide quorum of four fails `two_bad_disks_of_five`. In the lab at 900 a second and 5% loss, two of five stayed down for 22 s while the other three came back empty, old and restarted. All 31,552 transactions were looked up, no promise broke, and the slowest settled in 546 ms. The listed waits, and the miss of a hung `/prepare`, now begin when one of five is away. |
| 8965adc, a twin prepare | **A second result is allowed, and the fault that the case is for still fails.** The twin must have run its own handler, and the part must be held and then applied once. |
| 4545dce, `FuzzAcceptor` | **Longer only for an epoch that the acceptor does not know.** Planted: a recovery that lingers for 8 s fails. |
| c6805bc, one limit | **Looser by design, and not a promise:** a saturated service's mean wait may be 275 ms, where it was 50 ms. Other services hold their locks for that long, so `slow-participant` has to show what it costs. The test took its limit from the constant that it guards, so it would have followed any rise, and it now has a number of its own. It also lost its check that a stuck service counts as slow. Planted: the transcript `slow_first` catches that. |
| 17f5142, the agent's five answers | **A little looser.** A fault that turned only some refusals into aborts could pass, which P3 allows. One that never refuses still fails. |

### As strict, or stricter

| | verdict |
| --- | --- |
| fda8fb9, the audit's `moving-disk` | **As strict.** The wait that went was redundant, because the count of missing lists includes those epochs. Planted: slow catching up that `status` hides fails the audit. Slow catching up that `status` shows passes, as before, since the audit does not time the five seconds. The transcript `second_bad_disk_5s_after_a_restart` does, and fails. |
| b275ea9, lookups in the lab | **Stricter.** Planted: telling clients that every commit aborted fails the real lab on P2. |
| 9399552, no undo log for a process that no fault kills | **As strict.** Only a fault that kills a process can take its power or harm its disk. |
| 0a9f1ff, 288fa0d, b4c48cd, the simulator | **Stricter.** The replaced machine's last sync is what the server does as it stops. |
| 7759e23 | **New tests only,** and the real one demands that the log name the transaction. |
| 05e4ea2, the lab's record of adopted locks | **Right, though it followed a failure.** The participant lists its parts with a context that never has a deadline, and the poll for a client always has one. If the first ever gains a deadline, the lab will stop seeing adoptions. |
| 6cde695, ed31d89, smaller packets | **As strict for the new format.** The flood must still be shed, and not dropped for its size. |
| 10be914, 1545a80 | **As strict.** Each repeats a step only after an error, and takes the first answer. |
| f047683, the reservation store | **As strict on the whole.** A double release still fails. A reservation that is never released no longer shows as a stuck lock, so the custom statement's cancel is checked less. |
| fedb772, 494840a, 5e9ad08 | **Version numbers and set-up only.** Of all the tests at 136a0c2, only the one that 6cde695 renamed is gone, and no transcript's expected output changed. |

### The tests of the fixes

Copied into 136a0c2, the tests for all eight defects fail there, and for the right reason: the late catching up, two bad disks of five,
the replaced machine, every disk's last writes, many restarts, the member that could not find a replacement, the early `replace`, and the pause taken for congestion.

The review found no wrong answer within F bad disks. Beyond F it found three silences, mended by 32fcc44 and 1d1ea08 and listed in [the ledger](earlier-bugs.md).

### Seed 3795

With a prototype of the link on 136a0c2, this seed broke P4. The first guess was that the heir's bad disk mattered. It did not. All three disks of the
*retiring* group had been wiped, so nobody knew the transaction's series, and the simulator demanded of the heir what it had not demanded of the group.

The second guess was that the group should not have retired while a client waited. That was a defect, and 32fcc44 mends it, but the seed still failed: the
client had asked just after its acceptor had said that it was done. Nothing can help a client that asks later still. Of 1,200 runs that were made to wipe many
disks and retire a group, one failed in the same way, for a store that lost an unsynced commit after the retirement.

So 173baa1 changes the simulator. An heir owes nothing in an epoch if its predecessor had lost more than F disks since the series opened, and either
no list was chosen or no disk was left. Both runs pass with that. It is a new excuse, written by the reviewer, and the second review below has checked it.

## The second review

Another reviewer, who wrote none of this code, checked 173baa1 and the checks that changed after c6805bc.

| | verdict |
| --- | --- |
| 173baa1, an heir's excuse | **Outside the promises, but wider than its stated reason.** It needs more than F lost disks, so it excuses nothing that P4 covers. With every disk lost it does mirror the group's own excuse. With two of three it does not: in a trial, a group that stayed in service owed an answer and gave it through the participants, and the heir of one that had retired gave none. So retiring such a group makes things worse, as [the operator's guide](../docs/guides/runbook.md#a-majority-of-disks-lost) already warned. That half of the excuse is needed: without it, 1 of 1,200 runs that were made to wipe many disks and retire a group fails. The comment and the guarantees now say so, and the test covers two lost disks. An heir that could ask the participants would remove the need, and is not built. |
| f047683, the custom statement's cancel | **Restored.** After each conformance case, the reservations that the custom statements count must equal those that are held. Planted: a cancel that does nothing fails 12 cases. |
| e92a25f, `killsteps` waits for a full series | **Set-up only.** No step, limit or demand changed. The scripts no longer start in a series with a missing seat, which they did only by accident. |
| 3313cc6, the direct path | **Stricter.** It only adds cases, and the oracle checks a direct vote as it does any other. Its extra random draw moved every simulator seed, so a seed cited from before it no longer replays. |
| the lab's order of a grant and a release | **As strict, though it followed a failure.** The same events are recorded under one more lock. A grant that comes after an eviction still needs a release of its own. |
| 7176b1e, a saturated service's limit | **The same 275 ms,** which no longer follows the constant that it guards. |
| e04c791, the audit's read-your-writes | **Looser than the rule of the commit before, which was wrong.** A change shows before `Commit` returns, so the old date faulted right answers. The rule now misses only an answer given during the store's `Commit`, and it still demands a sync. It also skips every SQL store, and not just the replicated one, but there the client reads the row itself, which is the better evidence. |
| d704249, two of the audit's rules | **Both right, though they followed a failure.** A sync that begins after a `Recover` has found the part held covers it, by the wording of `Store.Sync`, and the checker's tests have cases on both sides. That this is what happened in the failed run is inferred, since `Recover` was not yet recorded. The other rule now skips only an id whose group has lost every disk. |

## The last review

A third reader, who wrote none of this code, checked the second reviewer's own change and those that came later, and read two earlier ones again.

| | verdict |
| --- | --- |
| cf043a3, how `localdb` promotes a standby | **Set-up only, and stricter, though it followed a failure.** The primary is killed at the same moment, and the test still goes on only once recovery has ended. The limit is the minute that `pg_promote` has by default, and passing it is now an error. The cancelled statement was the test's own, so no fault of a store is hidden. |
| 0e18be1, the audit's far links | **As strict.** No rule or limit reads the delay, and the run must still show that the four-hop path was taken. It did not follow a failure. But the audit no longer has links near the threshold, where the path turns on and off. |
| 1cc45f0, a congested acceptor and the client's line | **As strict for the fault that it is for.** Planted: a client that never passes the congested acceptor over sends 32 of 100 and fails, and so does one that sends them all to that acceptor. It would no longer notice a limit that fell to between 100 and 1,000. |
| ba41784, the lab's order of a grant and a release | **As strict,** as the second review found. The same events are recorded, and the checker is untouched. |
| e92a25f, `killsteps` waits for a full series | **Set-up only,** as the second review found. The wait comes before the client starts, and fails the test if it does not end. |
| 38a4b43, no sleep as the lab's children exit | **As strict, though it followed a failure.** The second was the race detector's own, and not the system's. The time for lookups and the demand that one be answered are unchanged, and a child that exits with a race still fails the run. That the sleep caused the failure is likely, but was not shown. |
| 14af092, half an hour for a package | **No demand changes.** A hang still fails, only later. |
| 1f77441, when a report is traced as a vote | **A fix of the system, and it hides nothing from the checkers.** No message changes, and a report still waits for its sync. It goes untraced only if the hold that it speaks of had already voted or had its outcome. The new test fails without the fix, in both orders, and demands the second prepare's own vote. |
| f2fed31, the signal for reading at intervals | **As strict for the new signal.** The five cases expect the same intervals, and two have half the queueing because the multiple doubled. The old test added half an interval to the signal, which is the very assumption that was wrong, and a new test now checks it on the simulated link. The interval is still bounded by 12 ms. |
| e0f52dd, when the simulator counts a starting log's batch | **Right, though it followed two failures, and as strict as before e1d7384.** The copy is no part of the log until a manifest lists it, and an acceptor sends nothing before its log is open. So no promise that anybody heard is excused, and P2 gets no credit for a record that could still vanish. Both seeds pass. |

The same reader went through the deferred syncs of Pebble's opening, the four-hop path and reading at intervals, and found no wrong answer, lost data or stall.
That was by reading, but for one trial: with every participant forced to read only every 12 ms, the SDK's tests of hung and panicking handlers, leases and draining passed.

## A change of the system that quiets a rule

4ce47d0 changes no check, but it followed failures of the audit's `fair-refusal`, and it changes the very field that the rule reads. So a reader who did not write it checked it too.

**It is true to P3's rule for waiting, and is more than a way round the audit. But it corrects only the reason given, and saves no call.**

- P3 says that a transaction waits at least 200 ms before it is refused *for an outage*. Blaming one after 3 ms broke that. What ended the call was its own deadline, and it is now
  told so, as `Begin` already did. No service was asked, so *refused* is still true. P3 was not reworded, and the new test fails without the change.
- The same calls are refused at the same moments as before. A service that renews its key still closes the old session first, which is the likely cause of finding 17.
- `fair-refusal` reads only refusals that blame an outage, and `stalls-cost-time` only calls that allow 2 s. So neither can now fault such a call, and
  **a run that passes is no evidence that these refusals have become rarer.** No rule checks that a refusal for a time-out came only once the context had ended.
- P3's list of when a request may be refused does not name the caller's deadline. If that list is read as complete, these refusals are still outside it.
- `CauseTimeout` is documented as a context that "ended before anything was sent". It now also covers a transaction that was sent, and that an acceptor refused.
- In a real outage, a caller that allows under 200 ms is no longer told which service is down, and its `RetryAfter` is zero.

The new test covers an unreachable service. It does not cover a missing majority, or a call that ends after 200 ms.

## The checks that changed after ea3cd28

The reviewer wrote none of these changes. The list is the authors' own, and the diff of every test, transcript, checker and script against ea3cd28, with a comparison of the names of all tests before and after the packages moved.

### Strictness that was lost, and is restored

| change | what was lost | now |
| --- | --- | --- |
| 5c8811e deleted the tests of the hand-written PostgreSQL recipe, with the recipe | The guarantees still say that a service behind the agent loses nothing in a failover, and no test ran the agent through one. | `TestAFailoverKeepsWhatTheAgentVotedFor`. It fails when the store ignores a cancelled wait for the standby. |
| the same | No flawed service was left that fails the HTTP suite's case for a floor that passes a stalled prepare, so that case could have stopped working unnoticed. | `TestEachFlawIsCaught` has such a flaw. |
| the same | Nothing showed that the suite admits a sound service whose overlapping commits fail as busy. | `TestAServiceWhoseOverlappingCommitsFailAsBusyPasses` |
| 329350c runs the SQL cases with queued statements too | In that run, "the server frees what a frozen replica locked" catches the whole round trip, so nothing is locked and the case cannot fail. The run without queueing is unchanged. | `TestAReplicaThatIsCutOffInARoundTripKeepsNoLocks` cuts the round trip in two. **It failed,** and 5a1d79d fixes the store. |
| 81eaf82 replaced two tests of the reservation store, whose tables had gone | The replacements keep every assertion that still has a subject. But the case of a batch that is still open was the only one with two writers at once in the horizon, and the new test of three replicas makes one call at a time. | `TestRacingReplicasApplyEachPartOnceThoughBatchesComeLate`. It fails when the server does not check a batch's parts against later rows. |

### As strict

| change | why |
| --- | --- |
| 7855ba1: the server's tests alternate between one thread and two | No limit or assertion changed. Each test now spends half its time on each arrangement. |
| 329350c: a prepare is stalled by a lock, where the proxy cannot stall it | It still stops after the floor is read and before the part is held, and the assertions are the same. |
| 645ec7b, d6ab680: tests follow new signatures | The cases and their expected values are the same. `TestSafeList` passes the number of promises as the group's size, which only makes the new rule easier to trigger. |
| 710dfef: the model lets a participant lie | Liveness is skipped only in the new models with a liar. The older ones keep every check, and all the `-large` and `-huge` ones have been run again with the new rule. |
| 2cbafd0: the tests of spaced reads went with that mechanism | Their five cases have counterparts. None of the new ones let the peers' own reports turn coalescing on, and so they missed that one credential could; see 767f230. |
| 74eefd3, 6a07216: the tests of a full client | The first only sets a field that `Dial` sets. After the second, the root's tests have a capacity of 0, but `internal/sdk` keeps the real bound and the count. |
| f0cb54c: the mutant `deadline-restarts` | It follows the edited line, and removes the same age. |
| 68ac595, ee4fd0d: the faulty network's delayed packets | Delays and losses are drawn as before. |
| 101cd47: tests stop their children through one supervisor | A clean exit is still required, and now within a limit. The test in namespaces no longer sends SIGINT, which the command handles in the same line as SIGTERM. |
| 1738c2c, 0151df3: packages and constants moved | No test was lost in the move, and no constant's value changed. The one new skip is of a new test that needs Linux. |
| 19744be: the console's browser ignores certificate errors | That is for the new test's own proxy. The page's checks are the same. |
| 30f7b83: the loads at which the pipeline splits | They moved with the thresholds, and still test each side of both. |
| 9432367: the test of pods starts acceptors as the chart does | Its assertions are the same, and another test runs the chart's own commands. |
| e52374f, 4a3b472: tests of profiles, of the admin API and of the console | Only their set-up changed. |
| aaa810b: the audit can start from an earlier release | It adds scenarios and a choice of binary. One that cannot be run is named, and is not counted as passed. |
| 71c41b9: a tool's module may stay out of the workspace | Only if `scripts/test` vets it by name, and the rules on dependencies still apply to it. |

### Looser, for a stated reason

f672d8a stopped `scripts/test` from building the command for macOS, to save time. That has since been restored.

a200803 removed the rule that clients leave a coalescing coordinator that is far slower than the others, and the case of `TestPick` with it. The case that remains now requires the opposite.
That is a choice about speed, and no answer depends on it. But a sole coordinator that is slow for a reason of its own, and still commits one transaction in 1,024, now keeps all the load. No test or scenario covers that.

The reviewer's own 767f230 gives each sample in the test of the coalescing interval an account of its own, with the same cases and limits. The author of the original test has read that change, and finds it as strict.

## The audit's newest scenarios

7f4ca41 added 13 scenarios, and [three things in them were changed](audit-findings.md#changes-to-the-checkers) after their first runs had failed. Somebody who did not write them has checked that. The existing scenarios are as strict as they were.

| change | verdict |
| --- | --- |
| `libraries-…` went from 200 bookings a second to 60 | **Not accepted as it stood,** since the failure was on an overloaded machine. The reviewer asked for a run at 200 on a quiet one, and for 200 to be restored if that passed. Three of the five failed again, all through late answers from the threaded Python application ([finding 23](audit-findings.md#findings)). So the rate stayed at 60 at first, which was looser. |
| `run` is not timed | Right, since its function sleeps. But the time from that function's return to the answer is then unchecked behind a library. |
| `second-thread` throttles the acceptors | Fine, since the run must show that the second thread was used. |

The libraries' rate has since been restored to 200 bookings a second. Those three scenarios fail until the cause is found.

## Since df0bf7a

This covers the changes up to 80f1a25. It is compiled from the authors' and reviewers' own lists, and from the diff's removed lines, so it is less thorough than the reviews above.
The middle column says how somebody other than the author checked the change. Tests that only gained cases, and edits to helpers, are left out.

### Looser

| change | checked | verdict |
| --- | --- | --- |
| 9f646c7: `TestUpgrade` starts from HEAD | read, run | **Looser.** The formats changed, so it shows only a rolling restart. `TestAnIncompatibleBuildIsRefused` covers df0bf7a. It should be pinned to a commit again. |
| a71aa36: Java's conformance application takes connections from the scope | read | **Looser,** since the suite and the audit skipped `JoiningDataSource`. It has been restored: the application now wraps a pool of its own. |
| 9f646c7, 43d53de: the simulator excuses P4 while a service contradicts a bare majority | 9f646c7 read and run, 43d53de read | **Looser** than at df0bf7a: this is core-14. The first form was too wide, and 43d53de only tightens it. It still does not check that the wait is as narrow as the protocol makes it. |
| 82dc6d0: the model's liveness has the same excuse, and some of its planted faults need more to show | **nobody** | **Looser** in the same way. |
| 9f646c7: three transcripts now wait for the third acceptor | read | **Looser** in time, for core-14. They end with the same outcomes. |
| 2e41a96: `helping_after_the_floor_rose` waits 80 s, not 50, and ends in *expired* | read | **Looser.** It no longer checks the outcome that is told. Only its author reran its planted bug. |
| cf99a71: the differential test of joined SQL (new) | **nobody** | **Blind spots.** `ROW_COUNT()` was taken out because it differs, and that is not fixed. It has one connection, no arguments and no concurrency. |
| 224532c, 2229778, 0ed6809: the libraries' differential tests (new) | read; run, but for 0ed6809 | 224532c accepted two errors even from a try that committed, which 0ed6809 ends. 2229778 changed the draw after a failure. **Blind spots:** any statement may be refused, and nothing is compared after the first difference. |
| 63375ad, 7462ded: the audit's excuses after a lost store, or with every disk old | read | As strict in every older scenario. **Looser** than needed in the new ones: a part first voted after a restore is excused, and a changed outcome that only a client knew is just counted. |
| 473e440, 65dfd32: `TestTheLargestTransactionCommits` and all of `verify/sim` run without the race detector | read | Same seeds and sizes, but **looser** by that detector. |
| 3f2c534: `TestAPrepareThatHangsDoesNotFreezeAnotherService` lost a case | read | It passes without the fix. A new case of `keelwright conform` is the real test. |
| 189a877: the test of a sleeping handler lost its other sleepers | read | They never caused the stall. It shows the early eviction only, within the same 5 s. |

### As strict, or stricter

| change | checked | verdict |
| --- | --- | --- |
| 67e6b5e: three transcripts discard earlier | read | As strict. |
| 2e41a96: `every_disk_loses_its_last_writes` | read | Stricter: three wrong answers became waits. |
| 33714a3: the model proposes a commit without names only if an acceptor reported it | read | Right. The code does the same. |
| 58fd269, c8f6dfe: the audit keeps its own 3 s for the lease, and accepts *unknown* on a keyed `UnappliedError` | read | As strict. |
| 58fd269, b954e18, fbfd184: the lease in a message, `TestEveryByteIsCovered`, and a test split between two modules | read | As strict. |
| e21af22: the test of guard-5 repeats its claim | read | Sound, with two controls. |
| 95ef6a2: the stores' suite allows for calls that are in doubt | read | As strict, since a failed call still fails the case. |
| 67c3275, 89f1e0c: the tests of session locks, shared locks, gaps and surviving writes hide their SQL better | read | As strict, or stricter. |
| d048788: one case is skipped on PostgreSQL 14 | read | Right: that version lacks the syntax. |
| f9c0ae4: `TestEscrow` expects a conflict where an overdraft passed | read | Right, and both inputs are still asserted. |
| f8b3f76: the lab gives every store one identity | read | As strict. The lab does not exercise the refusal of a wrong store. |
| 3f2c534, a71aa36: the conformance tests' sound service, and their environment | read | As strict. |
| 4212b7f, 4a6933f, 6bdf7ca: a story cuts a service off in place of stopping it, a hostile test has more aborts, and a test of row locks has more rivals | read | As strict, or stricter. |
| 8f93c00: part-6's cases run both ways | read | Stricter. |
| 17c3312: `TestEveryPageIsInItsIndex` allows an index of bugs | read | As strict. |
| 65dfd32, 80f1a25: `scripts/test` runs the slow tests apart, some in the background | read; its job control run with stand-ins | Every test still runs at its full size, and each failure fails the script. On 16 cores or more, tests with real deadlines now overlap the libraries'. |
| 80f1a25: `TestRandomSchedules` always runs core-8's mode, which must fail | read; one failing seed run | Stricter. It used to be skipped. |
| e086461: a faster server for Python's threaded test application | read; `libraries-applications` run with the old server | **Weaker, and undone.** It changed the workload. With the old server there are 138 late answers, and not 2 to 12. |
| 41d72d8: the tests of join-27, the harness and the audit use `kwhttp.Install` | read; join-27's tests run | Stricter: each arrangement must now commit too. |
| 041ac91: a stand-in for a reply states its length, and Java's server uses `install` | read | As strict. The assertions are about the real reply. |
| 5425fd3, a969f07: five tests mark their hidden SQL as trusted | read; their packages run | As strict. Unmarked, the SQL would be refused before it reached the check that is tested. The refusal has cases of its own. |

### Checked by nobody but their authors

| commit | change |
| --- | --- |
| 9f646c7, 61aa3c4 | The golden bytes of the wire and the log, the label's numbers, and core-4's test, which now sets `group_size`. |
| 669634b, 756e4e0, 42ae920, 61aa3c4 | The simulator's rules for restored stores, rival stores and empty volumes. One was corrected after seed 2000000723 failed. |
| 756e4e0 | The transcript `every_disk_lost` shows the opposite order refused. |
| 67e6b5e, 9f646c7, 3b77c6b, 43ef5ae | Planted bugs that were moved, reversed or given a second edit. |
| 63375ad, 7462ded, 2eb5e1b | The refactored load of `joined-…`. New scenarios that were changed after a run: an unplugged replica counts as down for 2 s longer, `every-disk-old` has one blackout and not two, and `libraries-schema` was dropped. |
| 0ea1225, 1ed6b39, e63fee5, 8a1f4e1 | join-5's refusal may come from `Close`, part-3's test waits for an answer, the hostile archive drops lists differently, and the agent's hanging service has a bounded wait. |
| a71aa36, f45a29d, 5710915 | Python's event-loop test sends to another service, its tests wait for a paused agent, and lang-12's test is marked as one that may fail. |
| 63d4178 | Of the lab's two scenarios for a restart on slow disks, one was dropped. |
| 7db282f | record-2's open case gives the probe its setting's name, and is unmarked. |

## Since 37e5cfb

This covers the changes up to 8a404a7, and is taken from the diff. The reviewer wrote none of them. Each row was read, and says so if it was also run.
The model's own code and tests in new files were not reviewed, except where they are named.

| commit | what changed | verdict |
| --- | --- | --- |
| d54fb55 | The audit lets a key commit again after the retention. | **Looser than needed, and mended.** It left such a booking out altogether, with its first commit and every answer. 99df38e allows only the second commit. `steps-retention` passes. Somebody else checked 99df38e: it is right, and stricter. A key that commits once is judged as before, and its tests pass. Of a key that commits again, a call's results need only be among those applied. |
| 5b30703 | The simulator's 30 seeds with rivals are shared with copies, thieves and restores. | **Looser, and restored.** Only 13 kept an empty rival, and 2 a late claim among bad disks. There are now 90 seeds, with 28 and 12. Somebody else checked f7e4c2f: it is right, and stricter. It keeps the first 30 seeds and every rule, and its demand that each fault happens once now has more seeds to meet it. |
| c4c3507 | The random schedules with many bad disks excuse a held part whose retirement was forgotten. | **Looser.** It is the open bug ops-16, and no wider. |
| be7bf5a | `TestNobodyVotesForAPartThatIsAboutToBeRolledBack` lets another replica veto the part whose trigger frees the lock, and no longer lets that part stay held. Reviewed later, by somebody else. | **Stricter.** A veto is no vote, and only that case may have one. The other replica's `Prepare` must still fail. The excuse for a missing rollback has gone. |
| cebd36c | A majority and one participant no longer abort, so transcripts and stories have other set-ups. | **Looser in time.** It is the open bug check-10, for which the audit's rule still fails. Three transcripts end in a commit, since every part is held. `deadline-restarts` is still caught: planted. |
| cebd36c | The model and the planted bugs lose the cases of that quorum. | Gone with their mechanism, and new ones put it back. The test of resumed acceptors became six ordinary models. |
| ab88532, f8ea440 | `final-no` passes over a no for a part that the store has found held, and has not vetoed. | Looser than it was, and as strict as T9. The promise has not changed. |
| fe01451 | The audit judges a repeated refusal by its first call. | Right. It must be the same client, id and cause, and a failed `Begin` is never excused. |
| d54fb55 | Witnesses, late `Await`s and a slow service are checked. `groups-interrupted` takes the folder that is announced. | Stricter, and as strict. |
| fafb136, 41d72d8, 041ac91, 0bb31ee, 5b30703 | The audit's earlier build reads its own stores, its services follow new interfaces, and the test of a copy loses its mark. | As strict, or stricter. No rate or limit changed. |
| a35b84f, 2f251b2, dfc0233 | The fuzzers drop an accidental claim of the honest store's name, and the one of steps expects the answer to any other. | Right. That answer must be about the visitor's own service, and name no key. |
| 5442836, 7cf79da, 60b937a, 8379ff5, 412244f | New tests and cases. | Stricter. Every old case remains, and each new test fails at its commit's parent: run. |
| e82fd72, 2f54d12 | The schedules with many old disks need not show core-8. | Stricter: only a changed outcome is excused. A story must still fail for core-8. |
| e995c0b | core-20's three seeds became a script. | As strict. A seed takes another course with each change to the protocol. |
| c0aa780 | The flood has smaller envelopes, and format 2 is refused. | As strict: the same number of lookups, and a slightly lower limit. |
| 14cc745 | The store of core-17's test looks at its floor again. | Right. The contract and the conformance suite now demand that. |
| 0bb31ee | The embedded store's tables may keep old epochs for the retention. | Looser on disk, for the receipts. The bound on memory is the same. |
| 01b1a38 | A slow trigger is made after the vote, and not before. | As strict for the abort, which is the test's subject. |
| ed06374, 46546b5 | The lab's restart on slow disks must pass at 500 ms, and a host counts its syncs once more. | Stricter. |
| dace2d3, 42f1871 | Maintenance is tried on more tables, and some tests have servers of their own. | Stricter, and as strict. |
| 64544dc | `TestAnEarlyLookupWithTheRosterIsNotAbortedByATimer` brings its second service back, and demands that it commits. | Stricter. This came after 8a404a7, and somebody else who did not write it checked it. The first ten seconds are as they were, and the check for one outcome still reads all of them. With a timer that aborts in spite of a witness, the old test passes and the new one fails: run. |
| 0af136ff | core-53's test expects `force` to be refused across the partition, and its control heals that first. | **As strict.** The rule of one outcome is the same, and the honest service must now end with a given outcome in both cases. The refusal is the fix's recorded cost. `disputeFalsely` drops the liar's own commit from the record, which is owed nothing. Run. |
| c97da837 | ops-16's test and the schedules with many bad disks have the operator repeat a retirement, and the schedules lose their excuse. | **Stricter.** No held part is excused. The step is the runbook's, and uses only what a retired group had said, after the faults have ended. It missed a successor that keeps the series and loses its lists, which is ops-26. Run. |

**The promises.** One is weaker, O14, and that is check-10. The new misses of P4 are time-18 and time-28, which are listed as open.
A store of one's own must now be able to veto a part whose handler hangs, as the changelog says. The new sentence about a slow service on long links is no loss:
in the simulator, at a round trip of 300 ms, 3 such transactions of 100 committed at 37e5cfb and all do now. At 400 ms none did, and none does.
The sentence that a liar changes no outcome had lost its exception although core-53 is open, and has one again.

### Two later changes

The reviewer wrote neither.

| commit | what changed | verdict |
| --- | --- | --- |
| "store/postgres: find a reset however a statement reaches it" | In `TestAResetThatNoTextShowsDoesNotGetTheAgentsSetting`, an alias of `ts_stat` stands for code in C, where one of `set_config` did. | As strict. The settings, the scripts and the control are the same. With the check after each statement taken out, all six scripts commit the agent's value and the test fails: run. But trusted SQL that is built as it runs hides a reset as C does, so the known issue had become too narrow, and is mended. |
| 4713017c | The table of quorums counted as catching `lost-disk-counts-in-ballot-0`, since no history was known to reach that rule. | **Looser, and undone.** A history does: a member with an old disk tells an emptied one that no machine was replaced. `TestAReplacedMachineAndAnEmptyDiskCannotChooseAStrayCommit` passes, and with the planted bug it has two outcomes: run. |

### The fixes of core-20, time-18, time-28, check-5 and check-21

The reviewer wrote none of these.

| commit | what changed | verdict |
| --- | --- | --- |
| 76f746c4 | core-20's test lost its mark for a formatted group. | **The fix gave a wrong answer, and is undone.** The mark is back, as it was. [core-20](bugs/core-20-a-second-founding-leaves-locks.md) has the history. |
| 8ed5cee4 | time-18's case at 600 ms went from `Fails` to `MayFail`. | **Looser, and mended.** Virtual time repeats exactly, and `MayFail` checks nothing. It is `Fails` again, over 30 seeds that include the old one. Nine of 40 miss: run. The mend awaits a check. |
| d11b95f9 | check-5's test has a second service, and its marked case needs that one's vetoes. | Stricter. The old case must now pass. |
| 6fae6f02 | check-21's test lost its mark, and has slower answers. | Stricter. But the longer wait made [time-35](bugs/time-35-an-acceptor-cut-off-from-the-services.md) worse: run. |
| d29ae6aa | The guarantees no longer list their misses. | No promise is weaker than at df0bf7a, and each miss of P4 that was listed is in the known issues or fixed. The one miss of P3, [time-19](bugs/time-19-a-call-whose-context-ends-at-once.md), is not there: it moved to what nobody can promise, in the same words. That is right, since the caller ended the wait. |

### Three changes to the audit

The reviewer wrote none of them.

| commit | what changed | verdict |
| --- | --- | --- |
| 8010e68e | The proxy searches once a second for a sender that has died. | As strict. It can drop a second of packets from a new process on the same port. The timeline does not know of that, so it can only make a rule fail. |
| 7c53eb95 | The script of schema changes waits for a connection with which to list the tables. | As strict. The wait comes before the faults, the statements are the same, and after 30 s the run fails. |
| 30dca5c5 | P4 does not fall due for a transaction whose group lost most of its disks and has retired. | **Looser than the promise, and narrowed.** [The guarantees](../docs/concepts/guarantees.md#disks) let such a transaction wait. But the rule also counted disks that were lost after the retirement, when the group is safe to switch off (D7). Now it counts only those lost before. `TestChecker` has three new cases, and one failed: run. The narrowing is checked below. |
| 30dca5c5 | `force-and-groups` stops its clients while the group retires. | **Lighter than the runbook,** which asks only that no service is waiting. It was for check-20. After that fix, one run with the clients left running (seed 1342690905) still failed: `retire` had not ended after two minutes. That was [ops-31](bugs/ops-31-a-no-that-waited-for-ever.md). The clients now stay. |
| 30dca5c5 | Restarts and blackouts name a service's replicas, and a crash of MariaDB is a kill. | As strict, or stricter. |

### The fixes of core-9, check-20 and join-55, and three mends from reviews

The reviewer wrote none of these. Its own changes only restore or add.

| commit | what changed | verdict |
| --- | --- | --- |
| 4f86c8c6 | Two transcripts no longer have a service say *forgotten*. Two mutations and two planted bugs are replaced. | **Right, but a check lost its point.** The old rule is gone, and the three new planted bugs are caught: run. But nothing caught `forgotten-aborts`, with the simulator's seeds 1 to 20. `TestALookupDoesNotTakeAForgottenPartForAVeto` now does: run. |
| 506087ca | The random schedules force a liar's dispute. | **Looser after a failure, and undone.** That failure was [core-83](bugs/core-83-a-false-dispute-keeps-locks.md), so the test was right. The hundred seeds pass without it: run. A change that re-rolls them can meet the bug again. |
| 9e38baea | core-9's test lost its mark, and looks for the abort at an acceptor. The guarantees gained a wait. | **The test is right, and the promise was weaker.** The services still commit in that story, and the split that can follow has a marked test. The wait breaks O14, so it has left the guarantees and is [core-91](bugs/core-91-an-old-abort-waits-for-a-service.md). P4 holds in six new cases, and both planted bugs are caught: run. |
| 38de6c03 | Another test looks for the abort at an acceptor. | As strict. It forbids any commit, which comparing the answers would no longer do. The answer that it used to demand is core-91. |
| f32b14ca | A service waits in the test of a retirement, and not a client. | Right. The old demand was check-20 itself, and the others are the same. |
| a27e66ce | `TestSeeds` need not reach two rare events, and two scripts must. | **Acceptable, and narrower.** No rule changed, and each event is now certain: run. But the scripts meet them with one fault, where the seeds had many. |
| a7a4ccdf | A planted bug follows its rule. | The same bug, and it is caught: run. |
| 0c36f1ee | core-20's test is marked again. | Right: the bug is open again, and the test is the same. The planted bug for the undone fix is caught: run. |
| fd58d2b4 | time-18's case at 600 ms is `Fails`, over 30 seeds. | Stricter than `MayFail`, with the same limit. It cannot show that the misses have become more frequent. |
| a848063e | A conformance case answers 404, and join-44's test 400. | As strict, for the new rule. A 500 now has its own case, and would have hidden the panic. A caller can no longer go on after a 500, which the guide says. |
| 0e307714 | A function that runs a string stands for code in C, where another name for `set_config` did. | **Cases were dropped, and are back.** One of them still gives a wrong value, and is marked as lang-34 again: run. |
| 6a78abdd | The audit excuses a retired group only for disks lost before it retired. | Stricter. |

### The narrowed exception for a retired group, and the fixes of check-22, check-30 and check-31

The reviewer wrote none of these. The three fixes were only read.

| commit | what changed | verdict |
| --- | --- | --- |
| 6a78abdd | A retired group is excused only for disks that it lost before it retired. | Stricter: it counts a subset of the disks that it did. With the old rule, `TestChecker`'s "two, after that" fails: run. It still excuses a loss between the handover and the return of `retire`, which is all that the record shows. |
| ea942088 | check-22's test lost its mark. | Stricter, and no fault was found. The new read is for no part, and changes no finding. A `findHeld` that gets no turn returns an error. |
| 00805c34 | A slow review gives way to maintenance, and the ways round it are repeated. | No fault was found. A review that is cut short returns an error, even between two rows, so no short list reaches a claim. A repeated `findHeld` can say only *held*. `askOrEnd` does not return while a try is ending the part, and none begins afterwards. |
| ac57d60f | The client asks about a key again for a second. | No wrong answer was found. Each question has a new tag and begins after the client's own tries have ended, as the first did. Only a read that succeeds can say that no try committed. A failure, or the end of the context, still gives *unknown*. The second counts from the first question, so one that waits longer and then fails is not repeated. |

### The set-up of two tests of `force`

The reviewer did not write it.

| commit | what changed | verdict |
| --- | --- | --- |
| 149bf02c | Two tests wait until the acceptors have the service, before their first commit. | As strict. `Start` returns at once, and a transaction waits only a second for a service (O8), so the tests relied on more than is promised. What they check comes after that commit, and is the same. Both pass: run. |

### The fix of ops-31, and its scenario

The reviewer wrote neither. The fix was only read.

| commit | what changed | verdict |
| --- | --- | --- |
| 91074404 | A participant forgets a vetoed part after 30 s. | **It cannot change an outcome.** A vote says *vetoed* only after a sync has covered the store's veto, which is final. Forgetting sends nothing and releases nothing, and spares a part that the review lists as held, and the transaction's other parts. A later `Prepare` or inquiry goes to the store, which answers *vetoed*, or *forgotten* below a floor. The part no longer holds back the claim of its epoch, which is right, since it needs no list. All of that is as after a restart. `OnLearn` is not called for it. |
| 91074404 | `force-and-groups` leaves its clients running. | Stricter: it only takes away a kill and a start. In the audit at 35abaa46 `retire` ended under that load. |

### Lost cancel requests

The reviewer did not write it, and only read it.

| commit | what changed | verdict |
| --- | --- | --- |
| 72921d82 | The proxy loses PostgreSQL's cancel requests in two tests of a statement that arrives late. | Stricter. Every assertion, limit and step is the same. A cancel that came early did nothing, and one that came late could only undo the statement that the test means to deliver: the first batch was then never listed, and a later one passed without meeting the fence. Neither store is asked to do less, and the other tests still get their cancels. The filter matches only the first eight bytes of such a request, and nothing in MariaDB's protocol. |

### The set-up of the test of a full disk

The reviewer wrote neither change.

| commit | what changed | verdict |
| --- | --- | --- |
| bc18bc79 | `beginAt` makes up to 1,000 ids at each poll, where it made one. | As strict. `Begin` submits nothing, the id must still be in that member's series, and the 30 s are the same. |
| 13bc0df0 | `TestNewWorkIsRefusedBeforeADiskThatTheMajorityNeedsFills` waits until members 0 and 2 reach every peer. | As strict: every assertion and limit is the same. It passed 60 of 60 with the race detector on five busy cores: run. **But it missed the cause.** With that link up and a longer control, 13 of 72 runs were still refused. The fault was the acceptor's, and is fixed as [record-20](bugs/record-20-a-stall-beside-a-low-disk.md). |

### The tests of the Python library's marks

The reviewer did not write them.

| commit | what changed | verdict |
| --- | --- | --- |
| beecc08e | A plain request after a joined one has functions for `receive` and `send`, where it had `None`. | As strict for any server, since ASGI requires both to be callable. It asserts the same. A request with neither no longer outranks a mark, which can only refuse more. |
| beecc08e | join-52's test writes the context back after the middleware too, and sends a request round it. | Stricter. Its first requests and their assertion remain. The second writing back comes after the first and does not undo it. |
| beecc08e | The test of a future's callback lost its mark, and a new test has it. | Stricter. Its body is the same, and it passes: run. It passes because its server makes the request's task with `create_task`. Under a server that does not, the call is refused and the write survives, as join-29 says. |
| beecc08e | The search for a request is given one more odd argument. | Stricter. |

### The shorter CI, and the fix of record-20

The reviewer wrote none of them. The old and the new script were run with stand-ins for every tool, which logged their arguments.

| commit | what changed | verdict |
| --- | --- | --- |
| eb4e2a61 | `scripts/test` overlaps its set-up, orders the packages and runs `store/postgres` in halves. | As strict. The same 115 packages run under the race detector with the same flags, once each but for the halves, which take `-run` and `-skip` of one pattern. Every other test's command is the same. Each of 30 commands was made to fail, and to be killed, as on 8 cores and on 32, and the script failed all 120 times: run. The tests that now run beside the compilers read no clock and start no process. |
| eb4e2a61 | `TestAModuleBringsOnlyItsOwnDependencies` looks for the line that vets a tool's module with a tab before it. | **A little weaker, and now made good.** The line used to be at the top level, where it always ran. It is now in a function, and the test would pass if nothing called that. `TestTheTestScriptCallsEveryFunctionThatItHas` checks that something does. |
| 24031485 | A planted bug builds only the packages that have a matching test, stops at the first failure, and twice as many bugs run at once. | As strict. For the transcripts and the stories, the packages are those in which `go test -list` finds a match: run. A failed build, a kill and a time-out print no `--- FAIL`, and are errors as before. The control still runs every test and seed. The two checks on a real clock could, as before, fail for want of CPU and count as a catch. With no bug planted and 20 busy processes on five cores, they passed 36 of 36: run. |
| 02193105 | A member that has been silent for under a second counts as within reach of a low disk. | No fault was found, by reading. Only an acknowledgement ends a suspicion, and its time is set only when it changes, so a link that is cut one way is out of reach after that second. A member that answers at least once a second keeps work flowing to the low disk, which can then fill. But the members with room are then a majority that stalls for less than an outage, as they are when all are up. |

### Six changes to the audit, one to the simulator, and one to two SQL tests

The reviewer wrote none of these. With all of them, `force` and `resumed` each passed at the first try, on three cores of a busy machine. So did `force` without 75179aff.

| commit | what changed | verdict |
| --- | --- | --- |
| f998c621 | The proxy looks for a packet's sender beside its other work. | As strict. The harness made an outage that no record showed. A port's packets keep their order, and still meet every cut and loss. |
| ee379730 | The operator of `force` reads only the record's new lines. | As strict. The files only grow, a cut line is read again, and each entry is a maximum or a flag, so the result is that of a whole reading. |
| 75179aff | That operator gave four orders at once. | **Looser, and undone.** Each order could take four times as long within the 30 s. One at a time, 116 orders took about 19 s: run. A round of 180 on so busy a machine would come close to the limit. |
| eee96a5b | `resumed` plays up to 12 rounds, until one snapshot has been put back. | As strict. It repeats a fault that could not be made, and not a check that failed: every round is judged, and a run must still resume one. Two of the first four were resumed: run. |
| 41ea6676 | The store that watches locks is opened before the load. | Stricter: it watches for longer. The clients start in the same order, and run as long before the script. |
| 0ab2f229 | The machine's samples are collected first. | No change. They are used only in the text of a violation. |
| a185cf17 | A paused process's inputs are dropped if its life ends as it resumes. | As strict. The simulator was wrong: `end` already drops them, and `resume` had a copy. Its test fails without the change: run. |
| 72921d82 | In two tests of a late statement, the proxy loses the driver's cancel request. | Stricter, on reading. A statement that is cancelled never meets the fence, and a network can lose that request. Every assertion is the same. |

### The tests of presumed aborts and their witnesses

The reviewer wrote none of these.

| commit | what changed | verdict |
| --- | --- | --- |
| 4980b9de | The services in core-92's test claim their names. | Right, and as strict. The old test still fails with the fix, but its services cannot exist. The SDK makes the only real participant, the agent's too, and always requires a claim and marks. It prepares nothing until acceptors have taken its post, which they do only with its confirmed claim. So core-92 is fixed for every real service: read. |
| c2421a9a | `requireAbortAt` accepts a presumed abort. | As strict. It checks a set-up. `Inspect` hides a chosen abort that has not been told, and sets `Presumed` only for one that is chosen, so an undecided or committed transaction still fails it. What the tests assert is the same. |
| 9fc1a9fa | The rig's `Confirm` says nothing of a held part. | Stricter, and true to `Store.Confirm`, whose `ErrConflict` the SDK takes for silence. The old answer could end a wait that a real store would not. The simulator's store still gives that answer. |
| 9fc1a9fa | `stranger-skips-the-witnesses` is aimed at the new code. | The same fault: whoever is beyond its share has the abort told unasked. It now covers clients too, and is caught: run. |

### The tests of check-40, time-35 and time-18

The reviewer wrote none of them.

| commit | what changed | verdict |
| --- | --- | --- |
| 0e0f0fe8 | Two transcripts wait 3 s longer for a higher ballot. | As strict. Both are about what that ballot may propose, and reach the same ballots with the same answers withheld. Neither promises a time, since the service's answers never arrive. **But those three seconds were real** where a store failed once: [time-50](bugs/time-50-a-service-was-pressed-only-once.md), now fixed. |
| 0e0f0fe8 | time-35's case with slow stores is `MayFail` for check-40, where it was `Fails`. | As strict: its workload, seeds and limit are the same, and all six seeds pass: run. The blame is right, since 2 seeds of 50 miss with the cut and 2 without: run. So time-35 is fixed, and its case at 300 ms and a new one with steady syncs must pass. |
| 0e0f0fe8 | check-40's marked case has 16 seeds, where it had 4. | As strict. The first four are kept, and three of them still miss: run. |
| 0e0f0fe8 | time-18's marked case is at 900 ms. | Stricter. The cases at 600 and 700 ms remain with the same seeds and limit, and must now pass: run. At 900 ms all eight seeds miss. |
| 0e0f0fe8 | The model did not change. | It need not. Its participant vetoes at any time, ballot 0 may abort on any veto that was ever made or claimed, and a request may never arrive. That covers pressing, a stopped handler, a repeated veto and a dropped inquiry. |

### The PostgreSQL store's own cancel, and code in C

The reviewer wrote neither change.

| commit | what changed | verdict |
| --- | --- | --- |
| 3c87671d | The tests of swallowed time-outs allow one conflict and a retry. | As strict about the answer: the first try must add nothing, and the two together exactly one. They no longer demand that the statement waits, which is no longer the design. Planted: a short `lock_timeout` fails five tests of sql-101, sql-119 and sql-136, and to ignore a caught cancel fails three. |
| 3c87671d | The queued conformance tests stall by polling, with a limit of 250 ms. | As strict: the part stops in the same trigger, and every assertion is the same. The cases that deliver a dead sender's round trip need the server to run it within that limit, so a stall of a quarter of a second can fail them. |
| 3c87671d | `TestSlowQueuedStatementsHoldNothingThatTheFloorHasPassed` uses `WithLockTimeout`. | As strict. Planted: without the second reading of the floor it fails. |
| 15d6b356 | The agent's tests of resets accept the refusal of unreadable code, and two functions are marked. | As strict. Only scripts that could already be refused accept it, and then nothing may commit. The marks keep the older cases on the path that they tested. Planted: with C allowed, both subtests of lang-34 fail. |
| 15d6b356 | "Unless the agent's was chosen before" no longer marks its routine. | **Not the same test.** Its routine is now refused before it runs, as it would have been without this commit. The case that it showed remains with a false mark, and is ruled out only by the mark's new wording, which no check can enforce. That is accepted, since the store cannot read such code, and the other marked cases still run. |
| 1e0adfb3 | New tests only. | All three fail with the commit's code taken out. |

### The tests of core-120, core-123, join-29 and join-79

The reviewer wrote none of them, but for the last row's change.

| commit | what changed | verdict |
| --- | --- | --- |
| c0c65b13 | In `TestAReplacedMachineThatHasCommittedIsNotContradictedByAFloor`, a service has the abort saved as told, and not a lookup. | As strict, and needed: a lookup no longer saves it, so the old set-up would not reach the search for a witness. The new one fails if a floor alone is a witness, and if a testimony of a commit is: run. |
| 8dfa6631 | In join-29's marked test, the function in front returns a coroutine of its own. | Right, on reading. The assertion is the same, and this is the case that nothing notices. The old function is now refused, and another test shows that. Its callback's write is still not undone, as the bug's file says of every such refusal. |
| none | join-79's argument that no fix exists. | It holds, on reading. [Its file](bugs/join-79-a-handler-whose-promise-is-hidden.md) has two more ways that do not work. |
| the undoing of 27abe485 | core-123's test is marked as expected to fail, has a control, and takes either outcome. Its planted bug is replaced by one that puts the rule back. | Right, on reading by a third reviewer. Nobody has been told an outcome there, so P4 asks only that the lock goes. The test came with the fix that was undone. |
| 74a09ccf | `TestAReplacedMachineThatHasAStrayListCannotChooseIt` also plays a wait of the whole retention. | Stricter, on reading by that reviewer. The old case runs as it did. |

### The refusal of a call that cannot be locked

The reviewer did not write this.

| commit | what changed | verdict |
| --- | --- | --- |
| 166a8eac | The case "no right to make a handle" has lost its mark as a known bug, and expects a refusal. | Stricter, on reading. It could fail before, and now must pass. It passes early only if the `CALL` was never sent and the error names a `GRANT`. If the `CALL` is sent, the same migration and assertions follow. The refusal is no weaker promise, since the guide gives the grant, and the cases that have it must still send their statements. |

### The tests of lang-34 and join-57

The reviewer wrote neither change, but did write the correction in the first row.

| commit | what changed | verdict |
| --- | --- | --- |
| 370f6158 | "Unless the agent's was chosen before" has its false mark again, and expects the value that the guide says can be lost. The case with no mark is a subtest of its own. | **Not as strict.** The case with no mark is unchanged, and the comment hides nothing. But this input was marked as the open bug lang-34, still gives the same wrong value, and passed only because the guide now warns of it. A warning is no fix. So the subtest is again as it was before 15d6b356, marked as expected to fail, and lang-34 is back in the known issues. A further subtest keeps the check that the loss ends at the commit. |
| 6279e930 | "Gin's alone, into a buffer, aside" has lost its mark as a known bug. | Stricter, and right. Its set-up and assertions are the same, and it must now pass. The real Gin was refused in that set-up a hundred times of a hundred. What is left of join-57 keeps a marked test and its line in the known issues. |

### Code that swallows errors, behind a migration

The reviewer did not write this.

| commit | what changed | verdict |
| --- | --- | --- |
| cf80a555 | In `TestAnAbortUndoesAWriteThatQueuesBehindAMigration`, the case "errors are swallowed" has lost its mark as a known bug, and another follows a warning. | Stricter. The old statements, the order of events and the assertion are the same, and the new handler sends a single line as the old one did. No refusal can pass for a fix, since the test waits for the statement to be sent. With the commit's code taken out, both cases fail and the first still passes: run twice. The fix itself refused too much ([sql-260](bugs/sql-260-ordinary-procedures-were-refused.md)), which this test does not look at. |

### The holder's look in its register, and one more case of core-8

The reviewer wrote neither change.

| commit | what changed | verdict |
| --- | --- | --- |
| 06f4e48f | Two tests of core-9 lost their marks. | Stricter. Their schedules and assertions are the same, and both split the transaction with the commit's code taken out: run. The three new ones fail then too. |
| 06f4e48f | Those two, and the tests of core-120 and core-150, also demand that `force` commits. | Stricter, since the old assertion still comes first. The planted bugs of core-120, core-150 and core-170 are still caught: run. The two of core-9 wait out the retention before they force, which is a cost that its file gives. |
| 06f4e48f | The model's older mutations run without the new rule. | As strict, on reading. The old model must still pass without that rule, and each old mutation must still split it. But it gives each process one part and takes a commit in a register for the old machine's, so it could show neither [core-180](bugs/core-180-a-repeated-abort-undid-the-look.md) nor [core-181](bugs/core-181-an-outbid-commit-kept-locks.md). |
| 0d56fc9a | A new marked case of core-8. | Rightly filed: every disk loses its last writes, and no service has applied the commit. It fails with two outcomes, and its control passes: run. But core-8's proof does not cover it, since the replica that knows is in reach. It can be narrowed, and the bug's file now says at what cost. |

### The tests of sql-142, sql-172 and sql-174

The reviewer wrote none of these changes.

| commit | what changed | verdict |
| --- | --- | --- |
| 9a7e2371 | The subtest "by less than the step has taken" has lost its mark. | Stricter. Nothing else in it changed, and it fails with the earlier `batch.sql`: run. |
| b7d67a88 | Two subtests of a routine that is gone by the vote have lost their marks. | Stricter. Nothing else in them changed, and both fail with `checkSince` turned off: run. |
| 242a09da | Each test of the middleware has a database to itself. | As strict, on reading: no assertion, limit or workload changed, and a test's services still share one database. Three tests still share the first, and none of them commits joined SQL. It did not keep out a burst of changes in other databases, which is [sql-270](bugs/sql-270-temporary-things-failed-all-work.md). |

### Every other change to a test since e1cd6f65

The reviewer read each commit's changes to tests, whatever its message said, and wrote only the three corrections. Verdicts are on reading, unless they say otherwise.

| commit | what changed | verdict |
| --- | --- | --- |
| 4763f87d | lang-34's subtest is marked again, and expects the server's value. A new subtest takes over the old script. | The mark is right, since the value is still wrong. But the new subtest looked only at the second row, and would have passed had the first been lost. It now demands both, with the server's value or lang-34's in the first. |
| 450f69f7 | A case of `TestAnAbortUndoesAWriteAfterAChangeToTheSession` was replaced by a harder one, with no word of it. | **Not as strict**, since the plain spelling was no longer tried. Both now run, and pass. |
| 3a291cf2 | `alike` judges only a script's last try. | **Not as strict.** An agent that aborted every first try would have passed, whatever it answered in it. A script that needed a second try is now played again. Every play is judged, and one must get through in a single try. |
| 3a291cf2, f555d962 | Four of the agent's tests run at once, and eight of the command's. | As strict. Each keeps its own work and limits, and a shell's minute begins once it has its turn. The load from other tests was no part of any, and always depended on the machine. |
| 78c56e75 | Two tests wait for the survivors' link before a member stops. | As strict. Without that link no majority is left, so a refusal is right. The wait is bounded, and fails the test if the link never comes. `TestReplacingLooksAgainBeforeItRefuses` still begins with no majority. The wait in `space_test.go` has only moved. |
| 69da077c | `TestForgedReplayedAndTruncatedPackets` keeps twelve packets of each kind. | Stricter. They include the first twelve, each must still be rejected, and the test still fails with no live packet. |
| 2b56bfce | Three comments on the gate and the server's time-out are gone. | As strict. No statement or limit has changed. |
| 6a701199 | The tests' pooler takes further settings. | As strict. The older tests give none. |
| 4ff7e1e9, 87e4e6ac, 7add3164, 52710b1e, a948f30e, 8255cb91, dcf49efb | More cases in existing tables, or more tests in the list that catches planted bugs. | Stricter. Every old case is there, and the rest of the difference is spacing. |
| 84428a94, 815740b1 | Comments and imports. | Nothing that runs has changed. |
| 10739e30 | core-171's test has lost its mark, and its set-up has moved into a helper that leaves out one mark. | Stricter. The new test fails with the commit's code taken out, and the old one passes with it, word for word but for its mark: run. What is left of the bug has a marked test. |
| 95dc71c1 | The planted bug `answer-undoes-the-look` follows a change to its line, and the list that catches planted bugs takes in the new tests. | As strict. It still turns off the whole rule. |
| a8cf84f3 | 10739e30 is undone. core-171's test is marked again, and one planted bug is gone. | As strict as before 10739e30. The code is as it was then, so that bug has no line to change, and core-171 is in the known issues. The undoing is right: the new test of a hidden fork fails with 10739e30's code, and passes without it: run. |

### The three corrections above

The reviewer wrote none of them.

| commit | what changed | verdict |
| --- | --- | --- |
| 1d637946 | `alike` plays a script again if it needed a second try, up to ten times. | Stricter than 3a291cf2, and right. Every play's last try and keys are judged, and an agent that always aborts a first try fails. Unlike before 3a291cf2, one that does so only now and then passes, and an aborted try's answers are not judged. That is the price of allowing a stall, and nothing of such a try may commit. Its tests of resets pass: run. |
| 254264ab | The plain spelling of `CHARACTER SET` is back. | As strict as before 450f69f7, on reading. The line is the old one, word for word, and the harder case stays. |
| 91d3a654 | "which lasts only until the commit" demands both rows. | As strict as before 4763f87d. It takes the old rows, or else the server's own, which are right. The marked subtest still demands the server's. The commit's other changes only add cases. It passes: run. |

### Every change to a test since a8cf84f3

The reviewer wrote none of them, and read each commit's changes whatever its message said. Verdicts are the reviewer's, on reading, unless they name a tester.

| commit | what changed | verdict |
| --- | --- | --- |
| b4f85cc5 | sql-300's test has lost its mark. It waits until the batch is blocked, and also checks the write and a replica that is gone. | Stricter, with the same limits. A tester ran it, and both cases fail with the fix taken out. |
| 82394bc9, 4d6225bf, ed86db7b | The tests of lang-91, join-100 and lang-105 have lost their marks. | Stricter. The old cases and assertions are there, and the first two have more. |
| 73a48db6 | Python's test of `ALTER ROLE` no longer waits before it uses a connection string. | Stricter. The wait is kept for a pool, which is a new case. |
| b424a994 | The tests, the model and the simulator tell a stolen key from a replaced one. In the seeds with rivals, the right store has a new key in each life. | As strict in every rule and limit, and a tester agrees: those seeds fail if a replaced key counts as stolen. But in them that store no longer restarts with its old key, which is left to `TestOneNameHasOneStore`. |
| 08c89c0e | Two tests of a name's return now give `--free-name`. | **They demand less, because the promise changed:** a revocation alone no longer gives a name back ([core-251](bugs/core-251-a-theft-withdraws-the-holders-word-too.md)), and a new test demands that. With the flag they are as strict, says a tester who planted three faults. The simulator revokes only as the flag does. |
| 23815e2a | The tables of three tests of searches are marked as trusted. | As strict, says a tester: the same 11 cases fail before and after it, with the store's checks turned off. Two cases, a cascade and `CALL add_anchor()`, pass even then, as they did before. |
| bdc45e3f | ops-41's test has three cases. The one that reconnects now keeps the old table, where it dropped it. | Stricter. With the table dropped, the vote's new check would have hidden a fault in the connection's. No part may now be prepared after a drop. The third case allows the gap that the bug's file describes, and has no mark. |
| 3b581c79 | Two tests of the lease give `Update` the test's context. | As strict. It stands for another program, and both loops keep their bounds. |
| a8cb109e, e0df4178, 31cff955, 39a453c0 | Steps have moved into shared functions, and the probe is now a running proxy's. | As strict. Every statement and assertion is there. |
| dc15d339, 5460b529, c4f622a3, 15f12d9b, bdc45e3f, 9638d308, c4e80f7c | More cases in existing tests. | Stricter. Every old case is there. |
| 2c11e0bb, b424a994, 60ab6644 | Four more planted bugs, and more tests in the lists that catch them. | Stricter. Until 60ab6644, the test that catches `late-prepare-ends-the-look` was in no list. |
| d5c8d634, 4d64b7be | Comments, and a row for a new variable in the reference. | No check has changed. |
