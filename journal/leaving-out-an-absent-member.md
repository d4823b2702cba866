# An odd group's new series leave out an absent member

With three or five acceptors and one away, a service that then died kept the other services' locks until it came back ([check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md)).
The two that remain cannot abort alone: the absent one may have helped to commit in ballot 0, beside one that has since been resumed from a snapshot.

## The rule

After half a second of silence, each opener begins a series that leaves the member out. The rule has two halves:

1. What a member that is left out accepts in ballot 0 does not count.
2. All the other members and any one service are then a quorum, which is called *narrow*.

[Package `quorum`](../internal/protocol/quorum/quorum.go) has the argument. The old quorums stay, so P4 does. A healthy group pays two operations on a set of bits for each answer.

## The options

| question | option | verdict |
| --- | --- | --- |
| Who keeps the first half? | The member refuses ballot 0's commit. | The prototype did. A member must then refuse in every series that it has not heard of, which broke one story. |
| | **Whoever counts passes over it.** | An unknown series has no quorum in ballot 0 already, so no refusal is new. Only the direct path needs the member's help. |
| Which members make a narrow quorum? | Any whose disks seem intact, unless a majority has restarted. | The prototype's. It has to repeat each guard that ballot 0 has against a replaced machine. |
| | **Only those that have run since the series opened, and have stayed in touch.** | A restart opens a new series anyway, so only the transactions under way lose by it. |
| How is the set saved? | As a field that format 5 lacks. | The first absence would raise the label of every disk. A rolling rollback is such an absence, so it would stop at its second acceptor, and the first would count itself in ballot 0. |
| | As a lost disk, for every release. | With one real loss more, the series could never close. |
| | **As a field, which format 5 writes as a lost disk.** | `3970b333` counts no lost disk in ballot 0, and passes the series on unchanged. So safety does not depend on who runs what. Nobody is left out while a member is known to run that release. |

## A wrong guess: core-5103

We expected the rule to close [core-5103](bugs/core-5103-a-reunited-majority-needs-its-services.md), and the prototype passed its test. It did so by giving up the fix of core-9.
Two members that have lost touch may be a replaced machine and a snapshot, while the group has aborted. With one service that has not heard of that, they hold just what they do in core-5103.
`TestALeftOutSeriesIsNotDecidedByAReplacedMachineAndASnapshot` tells that story, and the planted bug `narrow-with-a-replaced-machine` makes it end in two outcomes.
That takes two bad disks of three, but it is guarded against today, and a wait is the lesser harm. So core-5103 stays.

## Results

`away-and-a-service-dies` has 40 services, 1,000 bookings a second and 5% loss. Each row is one run, on three cores of a busy machine.

| acceptors | rule | locks frozen | longest lock, in ms |
| --: | --- | --: | --: |
| 3 | without | 11 | 10,213 |
| 3 | with | 0 | 303 |
| 5 | without | 60 | 10,483 |
| 5 | with | 0 | 457 |

The prototype's two runs had frozen 21 and 58 without it, and with it no lock lasted over 320 ms.

The model finds the rule safe and live with three members and with five, of which one or two are left out, and finds a wrong answer without either half.
The simulator no longer excuses a lock that waits for another service in such a series. It ran 4,000 fresh seeds of odd groups, with 13,262 of those series, and none failed.

The rule hid three older planted bugs from the tests that had caught them, since it opens a series or frees a lock that they had counted on. Two stories gained a case, and the third bug is caught by another test.

## What stays

- A transaction that began before the half second was over still needs all its services, as when an acceptor and a service die together. No rule for three avoids that.
- A member whose disk hangs is left out only after ten seconds ([core-20003](bugs/core-20003-a-hung-disk-was-never-left-out.md)). Slow disks take turns at shorter waits, and each turn would open two series.
- No epoch closes without the member ([limit-25](bugs/limit-25-nothing-is-pruned-while-a-member-is-away.md)). The two that a series includes could close one, but if one of them then died and the third returned, that majority could not decide.
