# core-9. A replaced machine that returns changes an abort

**Open,** since a fix is left to try: `replace` could wait for every service, which closes two of the three histories. It had been called a limit. Verdict of a second reading (model-labelled): confirmed for one history, and a trade-off for two. Their fence would keep `replace` from ending while any service is down.
Its test is `TestAReplacedMachineAndTwoBadDisksAreBeyondTheLimit`, with `TestAResumedAcceptorGathersNoStrayCommit` (`internal/protocol`).

In odd groups, what remains takes more than F bad disks. One of its three histories is beyond every design, and the other two are a trade-off. [The argument](../a-replaced-machine-is-a-bad-disk.md) has the tests that now show the limit, and [an attempt that failed](../a-replaced-machine-is-a-bad-disk.md#an-attempt-to-keep-the-group-from-aborting). [A later one](../a-replaced-machine-is-a-bad-disk.md#doubt-a-member-that-has-been-away) is kept, and mends the story of the snapshot unless the two act before they meet again. [Even groups](../even-groups.md) do not have it. What follows is the history before that.

**How it showed.** The old machine met only a member that had lost its directory. The client had been told *aborted*, and both services applied their parts.

**Cause.** All the acceptors together abort without any store recording it. The old machine had never heard of the transaction's series, and nothing showed that it had been replaced since. So two bad disks counted as one.

**Fix.** A series' id has a stamp that counts the group's replacements (`protocol/era.go`), and the services keep that id with their parts. A member that knows neither the series nor that many replacements counts as lost, so the transaction waits for a member that knows better.

**Tests.** `TestAReplacedMachineThatReturnsCannotChangeAnOutcome` (`internal/protocol`), and the planted bug `replacement-leaves-no-stamp`. The model calls the real rule for the stamp (its *replaced* disks), and fails without it.

**A second way.** The old machine alone had accepted a commit, or a list with it. The new group aborted, and one service discarded its part and raised its floor. Its *forgotten* then completed a quorum for that commit.
Now that word counts towards no quorum (`paxos/participants.go`). Instead a floor rises only once every member has said that the list is on its disk, so any majority can simply tell the outcome (`savedEverywhere`, in `acceptor/expiry.go`).
A first fix, which counted it beside any closing's ballot, missed the list. The tests are `TestAReplacedMachineThatHasAStrayCommitCannotChooseIt` and the two after it, the model's `TestAFloorDoesNotVouchForAReplacedMachinesList`, a rule of the simulator, and three planted bugs.

A third way, through an old disk, is [core-47](core-47-an-old-disk-took-a-replaced-machines-commit.md).

**A fourth way.** A transaction began before the replacement, and the new group aborted it while its services were down. The old machine, the emptied one and the stores then hold exactly what they would
if the emptied member had helped to commit it, where they must commit to release the locks. So no rule of recovery can help (`verify/model/replaced_test.go`).
Now a client is told of an abort from before a replacement only once one service has vetoed its part, or has forgotten it and has no receipt (`acceptor/witnesses.go`).
The tests are `TestAReplacedMachineCannotChangeAnAbortFromBeforeItsReplacement` and the one after it, one in the model, and two planted bugs.

The two could still commit, and a service that missed that word and asked the true group discarded its part. Now an abort for want of a record in a series from before a replacement is only presumed, as in [core-8](core-8-more-than-f-old-disks.md).
Such a commit is in every service's register before any applies it, and with at most F bad disks no register has a commit that the acceptors abort, but for [core-181](core-181-an-outbid-commit-kept-locks.md). So the holder itself disputes the abort, and an operator ends the wait.
The tests are `TestAReplacedMachineCannotSplitATransactionFromBeforeItsReplacement` and the one after it, a model (`verify/model/disputes/replacement.go`), and two planted bugs.
Somebody else has tried to break that, and found [core-120](core-120-an-early-lookup-ended-the-doubt.md) and [core-122](core-122-a-presumed-abort-had-one-witness.md). No ordinary replacement led to a dispute (`TestNoRegisterHasACommitThatIsAborted`, in `verify/model`).

**Cost.** The epochs that are open at a replacement bear core-8's costs for presumed aborts, and so [core-44](core-44-a-stranger-holds-up-a-lookup.md), [core-45](core-45-a-flood-of-lookups-bars-force.md) and [core-83](core-83-a-false-dispute-keeps-locks.md) apply to them too.
A series' id has 32 random bits where it had 47. Its opener draws again if it knows the id. `Hello`, `Catalog` and the disk's record each grew by a few bytes.
Floors rise up to a second later, and not at all from an acceptor that has restarted, until it has heard from every member.
For the retention after a replacement, a client that asks about an older abort waits while its services are down, or its first service if it has only the id. So it does, about a group that ever replaced a machine, at that group's successor.
That wait breaks O14, and is [core-91](core-91-an-old-abort-waits-for-a-service.md).

**The holder's own look.** A holder still discarded its part whenever the true group no longer asked: after the retention, once the abort had been sent to a service that died before it obeyed, or if a member had accepted the abort before.
Now every such abort reaches a service marked as presumed, and the service reads its register before it obeys that, or the word that a dropped list did not name it (`abortUnlessAccepted`, in `participant/register.go`).
If there is a commit it keeps the part, and logs that. Another service's veto ends the wait, and otherwise `force` does, once the list has been dropped. This can only put off an abort, so a liar gains nothing by it.
The tests are `TestAReplacedMachineCannotSplitATransactionWhoseAbortWasSentInVain` and the four after it, two in `participant`, the same model, and four planted bugs.

It costs a read of the store before each such discard, and an inquiry to the transaction's services. That also applies to every abort that a new disk tells, in a group that has replaced a machine, until it has heard from every member.
Where the other service has applied its part, the holder's locks stay until the retention has passed, since an abort that may have been told cannot be overruled before. No format changed, and an older service obeys at once, as it did.
A store that works through a backlog one call at a time takes up to a third longer, which is [core-200](core-200-a-slow-stores-backlog-of-aborts.md).

Somebody else has tried to break the look, with slow stores, two parts in one store, and a third ballot in the model. They found no split, but [core-180](core-180-a-repeated-abort-undid-the-look.md) and core-181.

**What is open.** Each test that is named here has a case that is expected to fail.

- In the fourth way, if both groups reach a service at the same moment. One replica may then accept the commit just after another has looked in the register, or a late `Prepare` may have a part in hand before the abort comes, which is not looked at.
  Only the model and schedules of the participant alone show this. To shut it out the look would have to be a promise that cannot be outbid, which is rejected below.
- A member that is resumed from a snapshot of its memory accepts the stray commit before it has a new session with the old machine: `TestAResumedAcceptorGathersNoStrayCommit`.
  It is then exactly as in a healthy commit with a late vote, so only asking the services a second time, in every commit, could prevent it.

It remains too if the old machine meets both other members, and neither's disk knows of the replacement: `TestAReplacedMachineAndTwoBadDisksAreBeyondTheLimit`.
They are then a whole group that has the commit, and the holder has nothing to set against its word.

**Rejected,** for the fourth way. Both were thought through, and neither was built.

- Make a service wait until another has promised not to commit. While all hold their parts, that can only be a promise in a register. An ordinary one can be outbid before the part is discarded.
  One that cannot be outbid also stops a bare majority if the teller dies, against P4.
- Count a new machine only once every service has saved the news. One service that is down would then keep the group from catching up.
