# After a majority has restarted, silence is not an abort

**Problem.** One power cut can take the last writes of every disk that ignores a sync. A commit that one service has applied then has no record at any acceptor. We asked the services before telling such an abort, but passed over any
that was away, and after a power cut services are often late. If the late one was the only witness, another discarded its part ([core-8](bugs/core-8-more-than-f-old-disks.md)). In 40 seeds of the simulator's power cut,
503 commits had no witness that stayed up, beside 911 that had one.

The acceptors cannot tell that history from one in which every disk is whole and the absent service never prepared (`verify/model/lost_writes_test.go`). So they must either risk the split or wait in both.

## The options

| option | result |
| --- | --- |
| Pass over a service that is away, as at `28b0bb78`. | Locks never wait, and a commit can be split. |
| Have a closing ask every service first. | No split, but the group cannot catch up while any service is down. |
| Wait for every service before telling the abort. | No split. It was tried and rejected, because locks then wait for a service that is down, and `force` was refused. |
| The same, with `force` allowed at once (`3433120a`). | Chosen. P4 asks for all the participants, so only our own further promises, O14 and O15, are narrowed. A split is worse than a wait. |

An abort that is presumed only because a machine was replaced still passes over a service that is away, since there the holder's own register is a witness. To know that this is the only cause takes a majority that is in reach and has not restarted.

## What else the rule needed

**Past the retention.** A dropped list told a holder "no commit named you", which is the same guess an hour later. A prototype had the holder wait for an operator instead. That is safe, but breaks P4 with whole disks, for any service
that is away for the retention after a blackout. So there are two parts:

- The tombstone of a doubtful list counts as having named every service. It uses a reserved tag in the list of names that tombstones already carry, so it reaches new disks and successors, and older builds pass it on.
- The list, and the services' floors, stay until every service has said that it holds nothing in that series. A service says where it does hold something by adding epoch 0 of those series to its `Settled`, which an older acceptor ignores.
  This part only spares the operator. If it is wrong, as it is for a service of an older build, the first part holds.

**Lookups by id.** An id names only its first service, so when that was away we asked all the others, and a stranger could hold up the answer ([core-44](bugs/core-44-a-stranger-holds-up-a-lookup.md)). Now the first service is waited for. It either
refutes the commit or gives the roster, and no stranger is asked.

**Floods.** A told abort is saved, so that no lie can get it overruled by `force`. Anybody can invent ids, so that was bounded for all credentials together, with a 16 MiB Bloom filter beyond the bound, and a restart lost the filter
([core-45](bugs/core-45-a-flood-of-lookups-bars-force.md)). A bound for each credential had been rejected, because a busy client would go unanswered. It is now 65,536, which is all that a coordinator can have in flight. Beyond it an abort is still told once no
service can hold a part, since no order could then apply one. The filter is gone.

**Replicas.** A replica may have heard of a commit that it has yet to apply, while another answers for the store. To wait for every replica lets one that cannot answer keep locks. To ask them all about every abort had been rejected for its cost.
They are now all asked, and given half a second, only when no service has vetoed. That is the one case in which the abort is a guess.

**An abort that is being obeyed.** Seed 91 of `TestRandomSchedules/many_old_disks` showed the mirror image at `f7b1b390`. One replica was discarding its part when the disks lost the abort. Another said that the part was held, and the transaction committed.
A single process that had voted would say so too. Now no process reports a part that it is discarding. And once in each series that a majority's restart has ended, "held" is ignored for 300 ms from a service with several replicas.
To ask every replica would only end that wait sooner, and to excuse the run in the test would leave the split. Both changes only drop a message, which the model already allows.

That left a store which fails to discard, and a slow one with replicas ([core-280](bugs/core-280-a-process-keeps-an-abort-to-itself.md)). A restart ends every session, so on each new session a process now *retracts* the aborted parts that its store still holds.
After a majority's restart, a part that a connected credential has retracted does not count as held, unless the abort has another record. That too only drops a message. A retraction is a vote of "no" with a fixed reason, so the format is unchanged.

| other option | why not |
| --- | --- |
| Report the part as vetoed. | A veto is durable, and counts as a witness after a replacement. This is only in memory. |
| Never report a part that the store has failed to discard. | It would keep the others' locks while an acceptor is away, even with no restart. |
| Forget an abort that the store fails to obey, and ask again. | Nothing is split, but the client's answer changes, though a process in reach knew better. |
| Ask every replica before such a commit. | It takes a message for each replica and stranded transaction, just when a fleet is reconnecting. |

**One state machine.** `doubt.go` and `witnesses.go` each had a round of questions of their own, and `findings.go` had the rules mixed with their transport. Package `dispute` now has the rules, the model calls them, and one loop asks.
The four files had 921 lines, and the three that are left have 641, beside 347 in the package. So the code did not shrink. The wait, and the keeping of lists, took what the filter and the second round gave back.

## Wrong guesses

- The first version ruled out lost writes if a majority had not restarted "when we last heard". A member that had lost touch with a peer took it for unrestarted, and split a commit. That was found by reading, after 1,640 seeds had passed (`87d78472`).
- A lookup for a service that no acceptor has heard of waits too, which the audit's `steps-groups` (seed 290113768) showed to break our promise of an answer (O15). `78c7e9f3` answered it, once the other services had had half a second to object.
  But the disks may have lost a new service's very name, and that answer was then wrong. A wrong answer is worse than a wait, so it was taken out again, and O15 does not hold for the transactions from before a majority's restart.
- To allow `force` we widened "undecidable", and `keelwright tx` then stopped looking such transactions up. It now shows them as presumed.

## What it costs

- **Availability.** After a majority has restarted, a service that stays down keeps the other services' locks in the transactions that were under way with it, and had not been saved, until it returns or an operator forces them. Their lookups stay *unknown*.
  No new transaction is affected, except by those locks. In a group of one, every restart is a majority's. So is one restart while another member is down, once that returns. A rolling restart is not, if each member catches up before the next.
- **Space.** While any service that the acceptors know of stays away, the lists of the epochs that were open at the restart are kept, and the services keep their records of those. That is about the last 20 s of traffic for each blackout, and it is for good if a service never returns.
- **Nothing on the path of a commit.** `Settled` is sent every two seconds, and grows by one entry for each series in which the service holds a part. `peak` was not measured.

## The limit: an outcome that no disk has

Let every service hold its part, and let no acceptor have a record. There are three ways to get there: the votes were still on their way, a commit was told to the client and lost, or an abort was. Every disk and every process in reach is the same in all three.
In the first no disk is bad, so P4 demands a decision. That decision contradicts the client in one of the other two. So this design cannot keep an outcome that only a client had.

Another could, as a second reading found. If an abort were told only once a service had it in its register, the third way would show, and the other two could both commit. `verify/model/disputes/blackout.go` confirms that these two rules suffice together, with honest and whole stores, and that neither does alone.
They are not built. The first makes every lookup of an unused id wait for a service. The second must either keep an epoch open until every service is back, which [was tried](bugs/core-8-more-than-f-old-disks.md), or overrule a closed list, as only an operator now can.

We have since reasoned through overruling a list without an operator, and built none of it. With every member's agreement, as `force` needs, parts that all services hold would wait for a member that is down, against P4. To fall back on the abort then is unsafe within the guarantees:
one member that is resumed from before its agreement would tell the abort of a told commit. What is left is a majority's vote for each of the two outcomes, which is a second consensus, and is safe only once no acceptor of an earlier release runs.

The same goes for a service that had heard of the outcome only in the memory of a replica which is now out of reach, since that cannot be told from one that has died. If it comes back and applies its part, the transaction is split.
So it is if the process that knows of an abort is stalled, or has yet to reconnect, when another replica reports the part.

`TestACommitThatOnlyItsClientKnowsOutlastsEveryDisksLastWrites` shows the loss, and is expected to fail. `TestRandomSchedules/many_old_disks` used to excuse every run with two outcomes, and now fails if any store still shows the first one.

**Not covered.** The rule is about the lack of a record. With more than F old disks the acceptors could also come back with a record that a later ballot had outbid, and believe it. That takes two ballots with opposite values, and every disk
going back to between them. No seed has shown it. An abort that only a minority reports could be presumed too, but a commit could not without a new format for lists. P1 and P2 are promised for F bad disks, and this is beyond that: the later value was told only once a majority had it on disk, and while one of those remembers it, every quorum meets that member or a service's register. Nor is it an abort for want of a record.

## An attempt to refuse instead

An outcome that only a client had can change only if every service still holds its part. So we made that a dispute: after a majority's restart, a presumed abort for which each service says *held* was told to nobody, and waited for an operator. It is two lines in `Round.Verdict`.

The marked test then passed, and 13 other stories of `internal/protocol` failed. They include `TestSilenceKeepsLocksOnlyUntilEveryServiceIsBack` and `TestASilentStrangerKeepsNoLocks`, in which every disk is whole and everybody can talk. So it was not kept. The three histories above show why no narrower rule of this kind exists:

| before every acceptor restarts | disks | what must follow |
| --- | --- | --- |
| Both services vote, and the votes are lost. | whole | either outcome within five seconds (P4) |
| The commit is saved, and only the client hears. | all go back | commit, or wait |
| The votes are late, the abort is saved, and only the client hears. | all go back | abort, or wait |

Each acceptor is left with no record, and each service with a held part and an empty register. Whatever the group does in one row it does in all, and each of the three choices is wrong in some row. Only a design that writes to a service before it tells an abort escapes that.

## Checks

The model has 3,123 states with lost writes and 4,844 with lies, and nine weakened rules each fail. It now lets a service stay away for ever, and the list be dropped at any time. The simulator's power cut now forbids any abort of what any service has applied.
After the last change 2,000 fresh seeds passed with odd groups, and 500 with even ones. Nine new planted bugs are in `verify/mutants/silence.go`.
