# check-40. While an acceptor is away, a late vote and a slow store together miss the five seconds

**The price of an odd group,** stated in [the guarantees](../../docs/concepts/guarantees.md#when-it-waits). Its test now stops at the bound, and has no mark. It is a miss against P4. It remains if a single answer of a store takes over about two seconds, counting a sync that is under way. No outcome changes.

**How it showed.** In the audit's `slow-recoveries` at 35abaa46 (seed 3222609040), one transaction of 4,711 kept three locks for 5.41 s. One of three acceptors was away, one service voted at the deadline of 3 s,
and another took 600 ms over each `Recover`. That store answered four times before the commit. The simulator shows it with a hung handler. These seeds were not used in making the fix:

| the services' syncs | seeds | missed before | missed now | slowest before, s | slowest now, s |
| --- | --: | --: | --: | --: | --: |
| all take 1,200 ms | 4 | 4 | 0 | 5.9 | 4.7 |
| vary widely about 300 ms | 40 | 6 | 3 | 5.8 | 5.6 |
| vary widely about 600 ms | 20 | 19 | 9 | 9.3 | 8.1 |

**Cause.** There were four. At the deadline the coordinator began a higher ballot, which needs every store twice, though the late vote alone would have done. A rival outbid it after half a second.
A repeated inquiry ran `Recover` again, ahead of the next phase's. And the deadline made no allowance for the late service's store.

**Fix.** No quorum or message changes, and the model already lets a participant veto at any time.

- While an acceptor is away, the coordinator stays in ballot 0, and has the late service vote either way (`acceptor/press.go`). That is one answer of one store.
- A rival that waits for the stores is left 3 s, and says that it is driving only while it reaches them ([time-35](time-35-an-acceptor-cut-off-from-the-services.md)).
- A participant drops an inquiry that its store is already working on, and answers every ballot with a veto that is already durable.
- A participant whose store has been slow stops a late handler by itself, but leaves it 2.2 s (`participant/deadline.go`).

**Tests.** `TestALateVoteNeedsNoHigherBallotWhileAnAcceptorIsAway` (`internal/protocol`), and `TestARepeatedInquiryIsNotPutToTheStoreAgain` and `TestAHandlerIsStoppedInTimeForItsVeto` (`participant`).
`TestP4HoldsWhenAHandlerHangsAndSlowStoresStandIn` (`verify/sim`) passes with steady syncs, and is marked where they vary. So is the case with slow stores of `TestP4HoldsWhenACoordinatorDiesAndTheNextIsCutOffFromTheServices`.

**Cost.** After a sync of over 750 ms, or a `Recover` of twice that, a handler that takes over 2.2 s may be aborted before the vote deadline, for up to about 15 s. While an acceptor is away, a vote that is being synced at the deadline may still commit.

**Why the rest has no fix.** While an acceptor is away, no abort is safe until the late service's store has synced a veto ([check-10](check-10-a-dead-service-holds-up-a-whole-majority.md)), and a veto cannot be taken back.
A slow service is promised two seconds, so at most three are left for that sync and the one before it. A store that gives no warning has two. In the misses that we traced, that one answer took 2.7 and 2.9 s.

**Somebody else has tried to break it,** and found [time-50](time-50-a-service-was-pressed-only-once.md), which it caused, and [time-51](time-51-a-slow-service-loses-its-coordinator.md), which is older.
A restored store's pressed veto put an abort beside a saved commit in ballot 0, and the commit held (`TestAPressedVetoCannotUndoASavedCommit`). A veto is repeated only after its sync.
Of 3,200 handlers that took two seconds, at 5% loss and round trips of up to 300 ms, half of them with an acceptor away, 11 were aborted, and 15 before the fix. Starved services were not tried.
