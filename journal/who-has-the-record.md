# Only a member that has the record counts in a store's check

## The problem

A store that starts is checked against the acceptors' record of it: its names, its marks, and the commits that no mark covers. The argument was that a majority has saved each of those, and any two majorities meet.
The search of suspected wrong answers at `aeb32630` served a backup in four ways, and in three of them a key then committed twice. Each time the check had counted the silence of somebody who could not know.

| who was counted | bug |
| --- | --- |
| a process's empty list of groups | [lead-28001](bugs/lead-28001-a-late-layout-hid-a-group.md) |
| an empty disk | [lead-28003](bugs/lead-28003-an-empty-disk-counted-in-a-check.md) |
| a disk that had got its seat back from a spare | [lead-28002](bugs/lead-28002-a-regained-seat-forgot-a-commit.md) |
| an emptied home group | [lead-28004](bugs/lead-28004-a-count-was-lost-with-its-home.md) |
| an empty disk, on whether a service exists | [core-20002](bugs/core-20002-a-new-disk-forgot-a-service.md) |

## The rule

**New work, keys, denials and floors need a majority of each group whose lists came with a layout, from disks that have the whole record.**

A disk is *partial* if it is new, if it is found to be old, or if its machine has regained its seat. It has the record again once a majority that has it has handed it over, or every other member has (`identity.Handed`). The second case is how a group starts on empty volumes.
A partial disk still votes, and its list still lets a store finish and veto parts, so no lock waits for the rule. It never says that a service does not exist.

Every other member that connects is handed the uncovered commits of the epochs whose closing has begun. A closing brings it the rest. Each count goes to two home groups.

What a process may do is now one ordered stage, which `Participant.stage` works out: it finishes parts, denies commits, begins work, has every key. Each implies those before it by construction. That a process is cleared only with some group's whole lists, and only while it is admitted, is asserted.

## A newcomer waits, unless a ballot needs it

A process that has posted that it serves has put its mark on record, so a backup that got so far cost its original an operator's word ([part-1101](bugs/part-1101-a-waiting-backup-displaces-its-original.md)).
A newcomer now goes on asking until a majority of every group has given its lists and no voted part is in doubt. It applies saved outcomes meanwhile. The acceptors send it the inquiries that are overdue, and the first of those lets it take over.

## The options

| option | result |
| --- | --- |
| Leave out a board that says `NewDisk`. | Not enough. It cleared once the names were saved, before the commits ([check-35001](bugs/check-35001-a-new-disk-was-informed-too-soon.md)), and says nothing of a regained seat. It also lasts until every member has been met, so in a group of six with one dead member a new disk would never count. |
| Empty the disk of a machine that regains its seat. | Not built. It would throw away votes that the open epochs may need, and do nothing for a disk that is found old. |
| A flag in each list, and another in the board to say when to ask again. | Not built. A list that was made just before its disk was found old would count again later. The board instead names its last version that was made while the disk was partial, and each list already names its board. That is one field, and covers both orders. |
| Save the seat's generation in the disk's record. | Not built. Every disk would have had a new field. The log already has the layout of its last start, so a later generation in the profile shows a regained seat, even on a disk that `aeb32630` wrote. |
| Treat every restart as partial. | Not built. It would also cover an odd group's silently old disk, but a service could not start beside a bare majority after an ordinary restart. |
| Take the known services from the names of stores, which are handed over anyway. | Not built. A name outlives its credential, so a revoked service would be *unreachable* for ever. The keys are handed over, and the receiver checks them against its own revocations. |
| Have the newcomer count repeated inquiries. | Not built. The two phases of a quick ballot look like a repeat. The acceptor knows when it repeats. |
| Delete the newcomer's two seconds of waiting for an outcome. | Not done. They now matter only if a ballot needs the newcomer, and then still spare the original whenever the lost commit's outcome is on its way. |

## What failed

- **A newcomer that waited was never asked.** At first only the repeats of an inquiry went to it. But a lookup by id begins no ballot while its first service seems out of reach, so there was nothing to repeat. The stories and 90 seeds passed, and a test of `Await` on a real cluster hung. Every judgement of whether a service can be asked now counts such a newcomer (`canBeAsked`).
- **A newcomer at first waited for whole lists.** After a blackout with one bad disk it would then have given no results of its commits, which the audit demands of a bare majority. Partial lists now end that wait, and allow no work.
- **The model's first two budgets of faults were wrong,** and each gave a counterexample. One let a group of four have two empty disks. The other let a second disk go back unnoticed while an empty one was still being handed the record. Both are beyond the promises. The second shows why the group must catch up between faults.
- **The fleet's acceptors had no layout,** so no service there was ever checked. They have one now, as real ones do.
- **The disk's new field was first of version 7.** One rejoin would then have kept that acceptor from being rolled back. It is now a field that `aeb32630` passes over.

## The evidence

`verify/model/marks/record.go` has a late layout, emptied disks, regained seats, silently old disks and a backup together. It is safe in groups of three to six, with 146 to 160,956 states, and each of five weakened rules serves the backup.
The simulator has the same from `FirstRecordSeed` on, in even groups only, since in an odd one a store and a disk that both go back can change an outcome. Its regained seat is a new machine that is given the earlier holder's disk.

**Only 220 fresh seeds were run on the finished code,** on a busy machine, and none failed: 100 of that range, from 90,000,500,000 and 90,000,501,000, and 120 with rival stores. Seats were regained ten times in them. The three seeds on record, 23094000095, 13096170210 and 3000002191, pass, though any change to the messages gives a seed another course.
**The new range is weak.** With partial disks counted on purpose, its first 30 seeds still passed, and we did not find out why. So `TestABackupGetsNoWorkFromAMajorityThatCannotKnowOfItsLoss` arranges that case under the same oracle, which then does fail.

On real processes, the scripts of the five bugs above no longer show them, in one run each. The audit's `flipped-bit` and two of its blackouts with a bad disk passed at 60 transactions a second, and so did its upgrade from `aeb32630`.

Three of the simulator's rules had to change, since they demanded what is now withheld.

- Something had to commit once a bare majority was healed. That is now excused if every store says that it waits, and some group's healed majority includes a disk that was harmed and is partial.
- Every process had to be admitted. While faults last, a newcomer may now say what it waits for instead. P4 is checked as before.
- A store that has lost a commit could not be admitted in its first second. It may now be, if a disk was harmed, which those runs never had before, or if it was sent an inquiry and there is another group. It may still never begin work or call a key free.

The audit likewise excuses the refusals of a service that has started or failed over beside a lost disk, until it has had five good seconds with a majority that lacks that disk, or the group has caught up.

## The cost

An ordinary booking has no new message, statement, sync or byte. These are counts, and no time was measured.

| what | cost |
| --- | --- |
| A start, with every disk whole and every group up | Nothing more before its first work, which already needed every group. It posts that it serves after the slowest group's first list, and not the quickest's. So with several groups its work begins later by the difference between those two. |
| A start or a failover while a group's only majority includes a partial disk | **It takes no new work until one more member is back,** however long that is ([check-35004](bugs/check-35004-a-restart-waits-beside-a-disk-without-the-record.md)), and then after one handover and one more list: about three round trips and two syncs. A running process goes on. |
| A start while a group is away, or a vote is in doubt | It took no work before either. It now also answers no `Await` and no question about a key, until a ballot has needed it. A client is told *unreachable* without the reason, which `status` and the service's log have. |
| A lock that needs such a newcomer's veto | 100 ms for the repeat, and then its admission: two posts that a majority syncs, and the reads of the store that they call for. |
| A new disk | It is informed one round trip and one sync later, and more if there are many uncovered commits. |
| Two acceptors that connect | Each sends the other its services' names and keys, and reads its uncovered commits once. |
| A cluster of several groups | Posts that only raise a count double. [They were about 12 packets a second in each session with the home.](home-groups.md) The fleet was not measured again. |

## What stays

- A majority of lost disks, and an odd group's silently old disk beside a store that went back.
- During an upgrade, an acceptor of `aeb32630` counts unless it says that its disk is new, and its catalog stands in for a handover. A newcomer that reaches one does not wait, since that acceptor would never ask it. A service of `aeb32630` counts every list.
- A backup whose veto was needed has spoken for the service, so its original needs a word. So has one that a majority with a partial disk has admitted, though it gets no work.
- [check-35003](bugs/check-35003-an-active-group-passes-for-joining.md): a group that the others know only as joining is not checked.
