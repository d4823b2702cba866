# In an odd group, a replaced machine is a bad disk

**Problem.** [core-9](bugs/core-9-a-replaced-machine-changes-an-abort.md) was patched four times, and each patch left another history in which a replaced machine comes back and changes an outcome.
The patches themselves caused four known issues. We needed to know whether what remains is a bug or a limit.

## The argument

1. **A seat with two machines is a bad disk.** The quorum rule counts seats. A seat is good if each answer from it reflects every promise and acceptance that it gave before.
   After a replacement the new machine lacks the old one's, and the old one lacks the new one's. No step of the group's can mend the second half, because the old machine need never hear anything again.
   So the seat is bad for as long as the old machine can run. Catching up mends only the first half.
2. **The quorum rule allows for F bad seats, whatever they do.** Any two quorums share F+1 acceptors or every participant, and the proof asks nothing of the other F. The model checks that with *replaced* disks among them.
   So a replaced machine and at most F-1 other bad disks change no outcome.
3. **Every history that remains has F+1.** With F = 1:

   | history | bad seats |
   | --- | --- |
   | The old machine meets a member that was resumed from a snapshot. | 2 |
   | It meets an empty disk and an old one. | 3 |
   | It meets an empty disk, and both groups reach two replicas of a service at once. | 2 |

4. **Once the new machine votes in the old series, the acceptors alone cannot do better.** Let C have accepted a commit that is on its way to B. In one history B gets it a moment later, and the two commit, as a majority does in every healthy commit.
   In the other C is cut off and replaced, the group aborts, and B is then resumed from a snapshot of that first moment. B and C are in the same states and get the same messages in both. So they commit in both.

Only the services could tell those two apart, if no commit were told until they had been asked a second time. That adds a round trip and a sync at each service to every commit, and makes a saved commit
wait for a service that dies after its vote. That is no longer Paxos Commit, in which F+1 acceptors save a decision.

## What a second reading found

Steps 1 to 3 hold, so the guarantee is true as it is stated. Step 4 shows less than its heading says. Its second history needs the group to abort a transaction in which every
service has voted prepared, while C's promise is missing. P3 allows that, but no promise demands it: P4 asks for a decision only when every service can be asked, and it could then be a commit.
The group can abort only because the new machine votes in C's seat. If it abstained in the older series, the first and third rows would each have one bad disk, and be safe.

So only the second row is beyond every design. The other two are the price of closing those series while a service is down, and an even group does not pay it.

## An attempt to keep the group from aborting

B and C cannot tell the two histories of step 4 apart, so a fix must keep the true group from aborting what every service has voted for. `verify/model/disputes/resumption.go` compares the rules that might.

| the new machine helps to close an older epoch | a presumed abort needs a veto | result |
| --- | --- | --- |
| at once, as today | no | two outcomes |
| never | no | The epoch never closes, so nothing in it is pruned, and neither `replace` nor `retire` ends. |
| once each service has said that it holds nothing there | no | two outcomes |
| at once, or after that | yes | Parts that every service holds wait for an operator, after one plain replacement. |
| once each service has also saved that it will prepare nothing more there | no | one outcome |

**The third rule was built,** since it needs no new record. It mends the history of the first row's test: the epochs stay open while a service is down, and nothing is discarded. But the old machine and the snapshot are a whole majority, and can begin new work in the old epoch.

1. C is replaced. Both services say that they hold nothing, and the group closes the epoch.
2. B is resumed. The services restart, and reach only B and C, which commit a new transaction in that epoch and tell its client.
3. The services reach the true group before they hear of that, and it tells them to abort.

To the true group that is the same as two late prepares of a transaction that nobody committed, whose locks P4 says it must release. The build also kept `replace` from ending while any service was down. So it was not kept.

**The last rule is what is left to try.** A floor cannot be its fence, since a store that has one forgets what it applied, and no list has been chosen yet. It takes a new record in every store, users' own too, a new message, and an operator's way past a service that is gone for good.
The model has no restored store, which would lose its fence.

## Wait for every service before a presumed abort

That is the rule after a blackout. It was built and not kept. After one plain replacement, a service that is down then keeps the others' locks, and eleven stories fail, most in their set-up. The old pair could still tell a client *committed*.

## Doubt a member that has been away

This one is kept. Step 4 overlooks that B and C need a new session, which shows both that time has passed. So a member can refuse a commit in ballot 0 from one whose session is younger than the series, until it has heard from a majority without that one. The commit then goes by the services, where the veto shows.
It must also refuse its own repeat of such a commit, which the first version missed. A bare majority opens a new series after it has lost touch, so that new work pays nothing.

That takes about 50 lines and no format (`mayBeStray`, in `acceptor/quorum.go`). The first row's story then has one outcome.

It was undone once, because seed 83 of `TestRandomSchedules/a_lying_service` kept a lock. The trace shows [core-83](bugs/core-83-a-false-dispute-keeps-locks.md), and no refusal by this rule: every acceptor restarted before any had a record, the abort was presumed, and the liar then said that it had applied its part.
The rule had only moved the schedule. The version that is kept moves it again, so the seed passes unchanged, and any later change may meet core-83 in the same way.

That version also mends three gaps. The first ignored a request to gather votes, and now the check is made when the commit is accepted, since a snapshot can be from between the two. A peer vouches only once its `Hello` has come, and shows no further replacement. And the doubt outlasts the session that raised it.

`verify/model/disputes/reunion.go` has one outcome with the rule, and two without either half of it. It also shows the two ways that remain: both machines were frozen with their session, or the snapshot gets its last vote before it meets any member.

**Cost.** When the members of a bare majority lose touch and meet again, the transactions that were under way go through a higher ballot, and so wait for a service that is down. The same goes for any that was saved with an earlier id.
Each such meeting opens a series, which stays open until the absent member returns. A coordinator opens none if it is of an earlier release, or if only its peers are cut off from each other, and its commits then take the higher ballot until that ends. A group that is whole pays only until it next hears from a third member.

## What follows

The guarantees state it once: a replaced machine counts as one of the F bad disks until it is destroyed. The defences that exist stay, since they cover the likeliest histories beyond that, such as the old machine with one empty disk.

If the new disk abstained in older series, the old machine would be merely a slow member. But two of three could then never close those epochs, and their locks would wait for dead services.
[An even group](even-groups.md) can afford that rule.

**Tests** (`internal/protocol`). `TestAReplacedMachineAloneCannotChooseAStrayCommit` is at the limit. `TestAResumedAcceptorAndAReplacedMachineCannotChooseAStrayCommit` is the first row, and `TestAResumedAcceptorGathersNoStrayCommit` has what is left of it. `TestABareMajorityCommitsInBallotZeroAfterLosingTouch` bounds the cost, and three bugs are planted.
`TestAReplacedMachineAndTwoBadDisksAreBeyondTheLimit` is the second row. It demands one outcome once the old machine is destroyed, and with the other disk less bad, and shows the split otherwise. The third row is in `verify/model/disputes`.
