# A store begins work only once a wide quorum has saved its name

## The problem

A majority gave a service's name to a store. Two majorities may share only a disk that has forgotten, so a second store could take the name and commit a key twice
([guard-3103](bugs/guard-3103-an-emptied-disk-gave-a-name-away.md), [core-3105](bugs/core-3105-a-new-group-gave-no-name.md)).
The guard for the case that could be seen, an emptied disk, kept the right store waiting with its locks ([core-4402](bugs/core-4402-a-first-start-beside-an-emptied-disk.md), [core-4404](bugs/core-4404-a-lock-stayed-beside-a-damaged-log.md)).

[An earlier argument](a-first-start-needs-only-a-majority.md) shows that a first start beside a bare majority cannot be told from the second store, and chose to serve both. The argument stands, and the choice is reversed.
Its two trials had broken P4 because they withheld everything: a store that is not admitted cannot veto, so the other services kept their locks.

## The rule

| a store may | once |
| --- | --- |
| finish and veto parts | a majority has saved its name, as before |
| begin parts | a wide quorum of the oldest active group has saved its name and a mark that serves |

Wide is every member of an odd group, and a majority of an even one that has no new disk in it. Every later majority then has a good disk that knows the name.
The store notes this for each cluster, name and generation, so a restart needs only a majority. Until then it votes no, and says which acceptors it waits for in its log, in `status` and in the abort.
Its posts say so too, and the acceptors do not report it as connected, so whoever waits for that may take an acceptor away at once.

A store that `3970b333` has served has no note, and must not stop because it is upgraded while an acceptor is away. So a process writes a first note, *unnamed*, before it posts that it serves.
A store that has served in this generation and has no note at all is then known to be from that release. It is named at once.

## The options

None but the last was committed.

| option | result |
| --- | --- |
| Withhold admission until every member answers. | Three of 90 seeds broke P4. |
| Count a wide quorum's answers to the claim, and keep one note in the store. | This was the prototype. It passed 1,500 seeds from 3064000000, where 19 of 4,000 had failed. But a second service in the store would inherit the note, a backup has its original's number so that only the marks keep those apart, and an upgrade would need every acceptor. |
| Take the store's mark of its cluster as the sign of an earlier release. | Not built. Any backup from before the upgrade, and any new service in an old store, would pass for ever. |
| Have each process leave a note beside its own mark. | Not built. It adds a floor at every start, and a credential with a further name would pass. |
| Count answers to the post that it serves, with a note for each name. | Chosen. |

## What it costs

- A booking costs nothing more. A restart asks the store two more questions for each name, in a job that it runs anyway.
- The first start in a generation takes one more job that reads and two that write and sync. It leaves three floors for each name.
- While a member of an odd group is away, a new or restored service aborts its work. So it does in an even group whose only majority has a new disk, such as a group that began on empty volumes and has never been whole.

## Evidence

[The model](../verify/model/marks/names.go) has 1,252, 28,195, 40,893 and 705,222 states for three to six members. It finds a second store if a majority is enough, or if an even group counts a new disk.
[Another](../verify/model/marks/notes.go) shows that the order of the note and the post matters. The simulator demands a wide quorum's records behind every store that begins work.
It excuses a lack of commits only if every healed store lacks its note and says so, no wide quorum is healed, and new transactions are being aborted.

A sweep of 2,000 fresh seeds, 1,000 with odd groups, 900 with even ones and 100 that change size, had 1,200 with claims. One failed, and that check found it.
In seed 3082000286 a newcomer's mark was superseded before it had served, and the next process took that for the work of an earlier release. So only a mark that still serves counts as that.

## What the model corrected, and what it leaves

- **An answer must not outlive its session.** We first kept answers for ever. A member could then answer, lose its disk, catch up from members that had yet to hear of the store, and still be counted. So only connected members count.
  The model assumes that a dead session has ended by the time that its member has caught up, and that catching up has all members in touch at once, as the guarantees say. Without either, it finds a second store, after three or more losses of disks.
- **In an even group a second store may still be let in to finish and veto,** beside one old disk and a new one, while those who know the name are away. It begins nothing, and no outcome rests on a veto there. Both stores stop when those members return.
- **A store from `3970b333` keeps that release's exposure** until the absent member has met any other, which tells it the name.
- **The simulator's check is narrower than the rule, so seed 3000002191 fails at `b06517f2`.** A stolen credential had one member offer the name to the same store in a later generation, so that member never saved the earlier, confirmed binding. The store counted it, and the check does not.
  That offer turns every other store of the earlier generation away, as the binding would, so no second store can follow. The check is unchanged.
