# core-8. More than F silently old disks split a transaction, or make a lookup wrong

**Open,** since a fix is left to try: an abort could be told only once a service has it. It had been called a limit. Verdict of a second reading (model-labelled): confirmed for the acceptors alone, and a trade-off for an outcome that only a client has. The design that keeps one has lookups wait for a service, which even groups promise that they do not.
Its test is `TestACommitThatOnlyItsClientKnowsOutlastsEveryDisksLastWrites`, and for even groups `TestALostZoneKeepsAnAbortThatOnlyItsClientKnows` (`internal/protocol`). Both are expected to fail.

If every acceptor's disk loses its last writes, an outcome that no service has saved can still change. That is beyond F bad disks, but a fix exists in the model. [Silence is not an abort](../silence-is-not-an-abort.md#the-limit-an-outcome-that-no-disk-has) has it, and the rule that closed the rest. [To refuse instead](../silence-is-not-an-abort.md#an-attempt-to-refuse-instead) was built, and breaks P4 with whole disks. What follows is the history before that.

**How it showed.** Every disk lost its last writes, and one service started five seconds late. It discarded what the other had applied. A lookup could also say *aborted* of what every service had applied.

**Cause.** A ballot gave up on the participants after two seconds, and a closing asks none of them. Its list was then believed about transactions that no acceptor remembered.

**Fix.** After a majority has restarted, an abort for want of a record is only presumed until the services in reach have been asked (`acceptor/doubt.go`), and no timer aborts what one has applied.
If one has, nobody is told anything, an error names the transaction, and `keelwright force` releases the parts that are still held. It cannot commit by itself, since that service may be lying.
A transaction from before the restart is no longer begun, since its abort may have been told and lost. [core-25](core-25-a-false-dispute-opens-force.md) and [core-26](core-26-a-witness-in-reach-is-not-heard.md) mended the first version of this.

**A slow witness.** The audit's `sql-every-disk-old` (seed 3847224162) then split a transaction whose only witness was connected, and took more than the 0.8 s that it was given.
Now silence is no answer. The abort is told only when each service has answered or is away: disconnected, suspected for a second, without its store for two by its own word, or not accepted ten seconds after it connected (`mayYetAnswer`).
One that does not report is also asked a question that needs no sync, so a hung disk keeps nobody else's locks. One that is still applying a commit says so, where it used to say *held*.
A service's parts beyond its burst of 16,384 were aborted unasked. They are now asked about too, 4,096 at a time, with questions that leave no veto.

**Tests.** `TestEveryDiskLosingItsLastWritesDoesNotSplitATransaction`, `TestALookupDoesNotSayAbortedOfWhatEveryServiceHasApplied`, `TestADisputedAbortWaitsForAnOperator` and
`TestATransactionIsNotBegunAfterItsAbortMayHaveBeenLost` (`internal/protocol`), the `TestADisputeIsHeard…`, `TestSeedsWithLostWrites` and `TestASlowWitnessOfLostWritesIsHeard` (`verify/sim`), and planted bugs.

Somebody else has tried to break that, and found [core-121](core-121-one-replica-held-up-a-presumed-abort.md). A silent service that has no part keeps no lock (`TestASilentStrangerKeepsNoLocks`). The model already passed over only a service that is away.

**Cost.** For the epochs that were open at such a restart:

- The services keep their records of duplicates for the retention.
- A transaction that was saved and not yet submitted is refused as stale at once, and not a second later.
- Each acceptor answers a client's lookups of presumed aborts at 1,024 a second after a burst of 16,384, or 128 if it may only look up.
- A presumed abort waits for the slowest service that is connected, and a lookup by id whose first service is away waits for every other. A service that lies or never answers can thus keep the locks of its own presumed aborts until it is revoked.
- Beyond its share, a service can keep 16 reads at a time running in another's store.

**What is open.** A commit still becomes an abort if no service that applied it is in reach of the acceptor that tells it, when it is first asked about: `TestEveryDiskLosingItsLastWritesDoesNotSplitATransactionWhoseWitnessIsAway`, which is expected to fail.
That includes one that only a client knew of, and a holder that first asks after the retention. An abort that no service knew of can likewise become a commit.
It also includes one that a replica has heard of and cannot yet apply, if another replica answers: `TestACommitThatOnlyOneReplicaRemembersOutlastsEveryDisksLastWrites`. To wait for every replica would bring back core-121.
To ask two more at once, and wait for none, passes that test, but only because the right one wins a race. It would triple the calls to their store after every ordinary restart, while locks are held, and was not kept.

**Why it cannot be closed.** The guarantees (O14) and the simulator demand that all the acceptors together release a lock within five seconds, though the other services are away. That is more than P4 does. Take two services, P and Q.

1. Q votes and is cut off. The commit is saved, and P applies it. Every disk then loses its last writes, P goes down, and Q returns.
2. Q votes and is cut off. P goes down before it prepares. Every acceptor restarts with a whole disk, and Q returns.

In both, the acceptors have no record and Q knows only its own vote. In the second they must release Q's lock, and cannot commit without P's vote. So they abort in the first too.
More rounds would not help. Some message of Q's is the last that a commit needs, and P must be released whether or not it arrives. Q cannot tell which, and the disks can lose all that followed.
`TestAllTheAcceptorsCannotTellLostWritesFromAServiceThatNeverPrepared` (`verify/model`) finds both histories. Under P4 alone they could wait for P, and the split could be closed. An outcome that only a client knew could still change, since it is then written nowhere.

**Tried.** A closing that first asks every service what it holds, with no timer in `awaitsReports`. The open test passes with it. But while any one service is down the group does not catch up,
so one more bad disk is one too many, and `replace` waits. The transcript `second_bad_disk_5s_after_a_restart` and the simulator's P4 demand otherwise, so it was not kept.

Then a narrower one: closings go ahead, and only the telling of a presumed abort waits for every service in the roster (`owes`, in `acceptor/doubt.go`). The open test passes, and so do the transcripts and 400 seeds.
But with every disk whole, a service that is down or cut off after a restart or a replacement then keeps the others' locks for as long as it stays so, and `force` is refused, since nothing is disputed.
That breaks O14, and `TestAServiceThatCannotReportKeepsNoLocksButItsOwn` and `TestASilentStrangerKeepsNoLocks` fail, among others. It would freeze locks in an ordinary outage, for a fault that is beyond the guarantees, so it was not kept either.
Somebody else has checked the two histories above, and found no way between them.

A reviewer noted, on reading, that an acceptor also stops believing a service's dispute when its key is merely replaced (`acceptor/findings.go`). That too takes more bad disks than allowed, and was not run.
