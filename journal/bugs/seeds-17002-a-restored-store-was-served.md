# seeds-17002. One group admits a backup that only another can turn away

**Fixed,** by none of the options below: [a newcomer now waits for every group, unless a ballot needs it](../who-has-the-record.md#a-newcomer-waits-unless-a-ballot-needs-it). The rest of this page is from before that. It is a case of [part-1101](part-1101-a-waiting-backup-displaces-its-original.md). It was first listed as a wrong answer, but the store gets no new work and calls no key free.

**How it showed.** One of 20,040 fresh seeds broke the simulator's rule that a store which has lost a commit is not admitted in its first second. `go run ./cmd/keelwright-lab sim --seed 23094000095 -v` replays it at `eeac4438`, and `a8d63392` fails in the same way.

**Cause.** The first group whose majority has listed its commits admits a newcomer (`enoughHaveListed`, in `participant/word.go`). That is [by design](../checking-a-store.md): it may then finish that group's transactions, so that no lock waits for another group. New work waits for every group.
The simulator's rule (`checkServed`, in `verify/sim/marks.go`) asks for more. It is older than that design, and takes no account of groups. A newcomer waits two seconds for the outcome of a part that it lacks, but not for a group that has yet to list the part.

Group 0 has six acceptors, and group 1 has 16, 17 and 18. The rows after 8.544 s are from a throwaway run in which that rule only logged, and every other was in force.

| time, s | what happens |
| --: | --- |
| 7.308 | 18 stops. |
| 8.274 | A transaction of group 1 (`…af849c82…`) is told as committed, and is on the disks of 16 and 17. Both stop, and 16 restarts. The store goes back to a backup that has every mark, and lacks only that commit. |
| 8.456 | The store starts. |
| 8.463 | 16 stops again, before it has listed anything. All of group 1 is down. |
| 8.544 | Group 0 admits the store, and the rule ends the run. `mayFinish` is true only of group 0. `MayBegin` and `HasEveryKey` are false, and stay so. |
| 8.762 | 16 is back, and lists the commit. The store finds that it lacks the part. |
| 10.126 | 17 is back. |
| 10.245 | The store has heard the outcome, and is turned away for lack of that part. |
| 24.526 | The run ends, with an operator's word given and no other rule broken. |

**The harm.** The backup's mark is on record, so its original, if there still is one, needs an operator. In the seed there is none.
No fault is needed: with every acceptor up, it is enough that the group without the commit answers first.

**Wrong guesses.** We thought that only an absent acceptor knew of the commit, as in [open-13](open-13-a-lost-part-that-one-acceptor-knows.md), and that a bad disk had a part in it. But a majority had saved the commit, and 16 still listed it after its bad disk. The first workaround, to restore only while every acceptor is up, does not prevent it.
The likeness to [seed 23071000690](../test-runs.md#62500-fresh-seeds-at-b633fa1b) was right.

**Options.** None was kept. The first two were throwaway trials in `Participant.advance`.

| option | result |
| --- | --- |
| A newcomer waits up to two seconds for every group. | The seed and both marked cases pass. Of the other tests in `internal/protocol`, only `TestNoKeyIsFreeUntilEveryGroupHasShownItsCommits` fails, since it demands admission at once while a group is away. The other groups' locks would wait those two seconds, which the guarantees rule out. And it only puts the harm off: after three seconds the backup had displaced its original all the same. |
| It waits only for the groups that have a majority in reach. | That test passes, and so does the case with every acceptor up. The case of the absent group still fails. The seed passes, but presumably by taking another course, since its group 1 had no majority in reach. Nothing else was run. |
| A state for marks that have only finished, which no store need have. | Not tried. It would end the harm, here and in part-1101, but it changes what is stored and sent. |
| The simulator's rule asks whether the store may answer the group of its lost commit. | Not tried. It would match the design, but it is weaker than the rule that it replaces. Until one of these is chosen, a sweep can fail in this way again. |

**It did allow wrong answers.** Such a store told `Await` that a part was lost, and could deny a copy of a key. That was [seeds-17003](seeds-17003-an-unchecked-store-denied-a-commit.md), which is fixed.

**Tests.** `TestABackupIsNotAdmittedBeforeTheGroupWithItsLostCommitHasAnswered`, and the planted bug `newcomer-takes-over-unchecked`. `TestABackupThatOneGroupHasAdmittedDoesNoWorkAndIsStopped` is of a backup that a ballot has needed.
