# core-8. More than F silently old disks split a transaction, or make a lookup wrong

**Partly open.**

**How it showed.** Every disk lost its last writes, and one service started five seconds late. It discarded what the other had applied. A lookup could also say *aborted* of what every service had applied.

**Cause.** A ballot gave up on the participants after two seconds, and a closing asks none of them. Its list was then believed about transactions that no acceptor remembered.

**Fix.** After a majority has restarted, an abort for want of a record is only presumed until the services in reach have been asked (`acceptor/doubt.go`), and no timer aborts what one has applied.
If one has, nobody is told anything, an error names the transaction, and `keelwright force` releases the parts that are still held. It cannot commit by itself, since that service may be lying.
A transaction from before the restart is no longer begun, since its abort may have been told and lost. [core-25](core-25-a-false-dispute-opens-force.md) and [core-26](core-26-a-witness-in-reach-is-not-heard.md) mended the first version of this.

The audit's two `every-disk-old` scenarios changed between 3 and 25 outcomes in each run, from core-26's causes and from a transaction that was begun after its abort was lost. They have changed none since.

**Tests.** `TestEveryDiskLosingItsLastWritesDoesNotSplitATransaction`, `TestALookupDoesNotSayAbortedOfWhatEveryServiceHasApplied`, `TestADisputedAbortWaitsForAnOperator` and
`TestATransactionIsNotBegunAfterItsAbortMayHaveBeenLost` (`internal/protocol`), `TestSeedsWithLostWrites` (`verify/sim`), and planted bugs.

**Cost.** For the epochs that were open at such a restart:

- The services keep their records of duplicates for the retention.
- A transaction that was saved and not yet submitted is refused as stale at once, and not a second later.
- Each acceptor answers a client's lookups of presumed aborts at 1,024 a second after a burst of 16,384, or 128 if it may only look up.
- A service that lies can keep the locks of its own presumed aborts until it is revoked.

**What is open.** A commit still becomes an abort if no service that applied it answers when it is first asked about: `TestEveryDiskLosingItsLastWritesDoesNotSplitATransactionWhoseWitnessIsAway`, which is expected to fail.
That includes one that only a client knew of, a holder that first asks after the retention, and a service's parts beyond its burst of 16,384. An abort that no service knew of can likewise become a commit.

**Why it cannot be closed.** The guarantees (O14) and the simulator demand that all the acceptors together release a lock within five seconds, though the other services are away. That is more than P4 does. Take two services, P and Q.

1. Q votes and is cut off. The commit is saved, and P applies it. Every disk then loses its last writes, P goes down, and Q returns.
2. Q votes and is cut off. P goes down before it prepares. Every acceptor restarts with a whole disk, and Q returns.

In both, the acceptors have no record and Q knows only its own vote. In the second they must release Q's lock, and cannot commit without P's vote. So they abort in the first too.
More rounds would not help. Some message of Q's is the last that a commit needs, and P must be released whether or not it arrives. Q cannot tell which, and the disks can lose all that followed.
`TestAllTheAcceptorsCannotTellLostWritesFromAServiceThatNeverPrepared` (`verify/model`) finds both histories. Under P4 alone they could wait for P, and the split could be closed. An outcome that only a client knew could still change, since it is then written nowhere.

**Tried.** A closing that first asks every service what it holds, with no timer in `awaitsReports`. The open test passes with it. But while any one service is down the group does not catch up,
so one more bad disk is one too many, and `replace` waits. The transcript `second_bad_disk_5s_after_a_restart` and the simulator's P4 demand otherwise, so it was not kept.
