# Even groups, so that a dead zone freezes no lock

**State.** The protocol, the model and the simulator have groups of four and six. The configuration still refuses them, so no user has them yet. [What is left](#what-is-left) is at the end.

**Problem.** If one zone takes an acceptor and some services with it, the healthy services keep their locks for the whole outage ([check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md)), and no epoch closes.
A study killed one zone for 60 s in the lab, at 1,500 bookings a second with 5% loss, on four busy cores with modelled disks. A lock counts as frozen if a surviving service held it for over five seconds.
The last column is for bookings that did not touch the zone. Each row has two seeds, and the rows for six are of the study's prototype, not of this code.

| acceptors | locks | frozen locks | longest lock, s | bookings failed, % |
| --- | --- | --- | --- | --- |
| 3 | escrow | 200, 460 | 60.9, 61.0 | 0 |
| 3 | exclusive | 205, 190 | 61.3, 60.3 | 13.2, 6.5 |
| 5, of which two die | escrow | 202, 328 | 60.5, 60.7 | 0 |
| 5, of which two die | exclusive | 251, 311 | 61.6, 60.9 | 12.9, 16.1 |
| 6, of which two die | escrow | 0, 0 | 0.4, 1.1 | 0 |
| 6, of which two die | exclusive | 0, 0 | 0.5, 0.4 | 0.02, 0.04 |

## Why three cannot do it

The survivors of zone B must decide alone, and so must the survivors of zone C. They share only zone A. If that has one acceptor, whose disk goes back in between, they share nothing, and some history has them disagree.
So every zone needs two acceptors, or there must be four zones.

| option | result |
| --- | --- |
| Write each commit to all three. | The later abort still reaches only two. The model finds two outcomes. |
| Let a spare vote for the dead acceptor. | It is one more bad disk, so one old disk then splits a commit. `replace` must not be automated. |
| Move new epochs to a healthy group. | It frees no lock that is already held. |
| A witness that sees only reconfigurations, as in Vertical Paxos. | Every commit waits for all three acceptors, and it still takes six machines. |
| Five in three zones. | The model finds two outcomes. |
| Six in three zones, or four in four. | Chosen. |

## The rules

1. **Every quorum is a plain majority, with no service in it.** This is the same rule as for odd groups: two quorums must share more members than may have forgotten. `quorum.WideSize` works out both cases.
2. **A series names one disk for each seat, and any other abstains.** So an empty disk or a spare adds no forgetful voter, and a replaced machine is only a slow member.
3. **Every ballot has one value,** because phase 1 may meet just one member that remembers. Ballot 0 is for the commit, and a closing's ballot names its list.
4. **A majority closes an epoch,** and floors rise once a majority has the list.

The prototype had left three ways for a seat to get two disks.

- A series named further incarnations of an absent member, in case its opener's memory of it was stale. It now names the one that most members last saw.
- A new disk claimed its predecessor's incarnations once it had caught up. In an even group it never does.
- An opener that is resumed from a snapshot draws the same series id again, and could give it other disks. The id now depends on the disks. No test shows this one; it was found by reading.

The prototype's closing ballot was owned by the hash of its list alone. Two closers could then share a ballot and disagree on whether the list was doubtful, and nobody could tell whether a rival was alive. The owner now also has the closer's incarnation and seat.
A closer first guesses its own list. If phase 1 finds another it keeps those answers for its next ballot, or two quorums that differ by a stray commit could make it guess wrong for ever.

After a majority has restarted, [silence is not an abort](silence-is-not-an-abort.md) here either. That is the only time that a service is asked.

## What it costs

- Six machines, and two in a zone must not share snapshots or a cache that ignores syncs. In the study, bytes for each booking rose from between 3.4 and 3.7 KB to between 4.4 and 4.8 KB.
- One silently old disk is survived, with any number of empty ones. Five acceptors survive two old disks.
- An empty disk does not count towards P4 in the series from before it. A dead zone and such a disk together make those transactions wait, and the loss of half the disks takes an operator.
- A decline takes eight hops in place of six, and a closing takes a second phase 1 when its guess is wrong.

## Checks

- `verify/model/zones` finds 13 configurations safe, and two outcomes in 8 weakened ones.
- The simulator plays every range of seeds again from 10,000,000,000, with four or six members. In a group of six a second disk is wiped beside the old one. It demands P4 of any majority of sound disks, with no service's help. 2,020 seeds passed, and none has ever failed.
- `TestRandomSchedules` plays every kind of harm with even groups too.
- The stories are the `TestAnEvenGroup…` in `internal/protocol`, among them those of check-10 and core-9. They catch the eight planted bugs in `verify/mutants/even.go`.
- Odd groups gave the same counters before and after, in 110 seeds.

## What is left

1. `config.CheckGroupSize` refuses even sizes, and the lab's scenarios do too. `replace`, `retire` and `force` work in the simulator, but the commands have not run against an even group of real processes, and their counts of majorities have not been read for it.
2. All groups of a cluster have one size, so it cannot move from three to six by `add` and `retire`. The size is in the profile, the router, `Layout.Merge`, the handover and `dispute.Findings`.
3. Acceptors do not use their zones. `init` and the Helm chart do not lay out six, or refuse a layout in which one zone's loss takes the majority.
4. The audit has no even groups, and nothing has been measured with this code: not `zone-dies`, nor catching up, nor p99 beside three.
5. 20,000 seeds have not been run. The simulator does not time a majority that includes a silently old disk; only a story does.
6. A series that only one disk ever knew of can come back on that disk after half the seats have had new ones. It would show as lost epochs, though no transaction was in it. No seed has shown that.
7. Participants still keep registers and vetoes, which an even group hardly uses. A spare does not take a seat by itself.
