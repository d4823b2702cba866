# Even groups, so that a dead zone freezes no lock

**State.** Groups of four and six can be run, and a cluster can move to them under load. [What is left](#what-is-left) is at the end.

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

After a majority has restarted, [silence is not an abort](silence-is-not-an-abort.md) here either. That was the only time that a service was asked, until [two restarts](vouching.md) became another.

## What it costs

- Six machines, and two in a zone must not share snapshots or a cache that ignores syncs. In the study, bytes for each booking rose from between 3.4 and 3.7 KB to between 4.4 and 4.8 KB.
- One silently old disk is survived, with any number of empty ones. Five acceptors survive two old disks.
- An empty disk does not count towards P4 in the series from before it. A dead zone and such a disk together make those transactions wait, and the loss of half the disks takes an operator.
- A decline takes eight hops in place of six, and a closing takes a second phase 1 when its guess is wrong.

## Checks

- `verify/model/zones` finds 13 configurations safe, and two outcomes in 8 weakened ones.
- The simulator plays every range of seeds again from 10,000,000,000, with four or six members. In a group of six a second disk is wiped beside the old one. It demands P4 of any majority of sound disks, with no service's help. The first 2,020 seeds passed. Of 200 later ones, [one failed](#what-is-left). 240 seeds that change the size passed.
- `TestRandomSchedules` plays every kind of harm with even groups too.
- The stories are the `TestAnEvenGroup…` in `internal/protocol`, among them those of check-10 and core-9. They catch the first eight planted bugs in `verify/mutants/even.go`.
- Odd groups gave the same counters before and after, in 110 seeds.

## Moving from three to six

A cluster had one size, which was in every profile. Now a group's size is the number of its hosts in the layout, which every session is sent first. No format changed.

| option | result |
| --- | --- |
| Add seats to a running group. | Not built. It needs a joint quorum for every open series, which is a second protocol. |
| List each group's size in the profiles. | Not built. Every process would need a new profile before `add`. |
| Take sizes from the layout, and use `add` and `retire`. | Chosen. A profile's `group_size` stands in only until the layout comes, and is that of its largest group, so it never makes a majority too small. |

A successor had used its own size in three places, each of which now has a test or is gone.

- It compared an inherited series' incarnations with its own seats. The series now names none of its disks, whatever the sizes.
- A retiring group counted its successor's receipts up to its own size, so three of six would have had the lists.
- An even successor dropped the rule that an abort from before a replacement needs a witness. That rule belongs to the series' own group. This was found by reading.

`28b0bb78` ignores a group of another size, so `add` refuses one while any acceptor that answers runs that release.

## What the commands got wrong

- `revoke` and `rotate-ca` failed only if *more* than half of a group was silent, so they took three of six for a majority. The warning about zones had the same mistake.
- `replace` would have allowed a third unsound disk of six, and the console worked a group's size out from its majority.
- We expected each replacement for a dead zone to finish by itself. The first never did: a new disk knew what it lacked only after hearing from every member. Four others are a wide quorum, and now suffice.
- The chart's default of three could not become six. `helm upgrade` would resize a release that had never set it, and `helm template` cannot tell an upgrade from an installation.
  So an installation must give the size, an upgrade without one keeps three, and the chart refuses a size that its disruption budget contradicts.

## Losing a zone in the lab

Each row is one run with seed 1 and 5% loss, on three cores of a shared machine, so the times are noisy. The zone is away for 60 s. The embedded stores have modelled disks. No run froze a lock or broke a promise.

| scenario | locks | bookings a second | longest healthy lock, s | caught up after, s |
| --- | --- | --: | --: | --: |
| `zone-dies` | escrow | 1,000 | 0.42 | not timed |
| `zone-dies` | exclusive | 700 | 0.41 | 4.2 |
| `zone-cut-off` | escrow | 700 | 0.88 | 1.7 |
| `zone-cut-off` | exclusive | 700 | 0.53 | 1.6 |
| `zone-paused` | escrow | 700 | 0.44 | 2.6 |
| `zone-paused` | exclusive | 700 | 0.46 | 2.8 |
| `zone-fails-over`, 30 services on 3 servers | reservations | 120 | 0.40 | 4.3 |
| `zone-fails-over`, 30 services on 3 servers | exclusive | 80 | 0.58 | 5.1 |
| `zone-fails-over`, 400 services on 9 servers | reservations | 200 | 3.8 | over 10 |
| `zone-fails-over`, 400 services on 9 servers | exclusive | 120 | 4.4 | over 10 |

The last two rates were more than the cores could hold even before the fault, and both runs did best while the zone was away.
With exclusive locks a few bookings failed in the three seconds after a killed zone restarted: four conflicts on three PostgreSQL servers, and two bookings after the first second with embedded stores.

In `zone-stays-away` the zone is gone for ten minutes, here with about 470 commits a second meanwhile. From the second minute on the largest acceptor had between 188 and 197 MB of memory, and 85 MB of disk.
It caught up in 4.3 s with a retention of one minute, and in 14.1 s with one of an hour at about 35 commits a second. Once the zone's services had had a second to start, no booking failed.
As a control, three acceptors froze 207 locks in `zone-dies` at 1,000 a second.

### At 30,000 a second

Each row is one run of `6f59c382` on a virtual machine of 32 cores that ran nothing else. The outages of under 60 s are the same scenarios, shortened. No run had a violation.

| scenario | acceptors | locks | away, s | frozen locks | longest healthy lock, s | caught up after, s | failed in the first second back | failed later |
| --- | --: | --- | --: | --: | --: | --: | --: | --: |
| `zone-dies` | 6 | escrow | 60 | 0 | 0.46 | 8.0 | 12,855 | 0 |
| `zone-dies` | 6 | exclusive | 60 | 0 | 1.06 | 7.3 | 16,691 | about 13,000 a second |
| `zone-cut-off` | 6 | escrow | 30 | 0 | 0.43 | 2.6 | 928 | 0 |
| `zone-paused` | 6 | escrow | 30 | 0 | 0.43 | 3.1 | 1,211 | 0 |
| `zone-dies` | 3 | escrow | 15 | 1,626 | 15.55 | 4.1 | 7,408 | 0 |

Most bookings need a service in the lost zone, so about 3,500 a second committed while it was away. Exclusive locks cannot hold this rate on these skewed keys: about 15,000 bookings a second failed before the fault too.
So that row cannot show whether the zone's return fails any. With escrow and a dead zone, an acceptor's memory peaked at 408 MB and then stayed near 300.

## What is left

1. `zone-stays-away`, `zone-fails-over`, and a cut or a pause with exclusive locks have run only far below 30,000 a second. The lab's databases have no zone: a service's replica fails over, and its server does not.
2. The simulator does not time a majority that includes a silently old disk; only a story does.
3. A series that only one disk ever knew of can come back on that disk after half the seats have had new ones. It would show as lost epochs, though no transaction was in it. No seed has shown that.
4. **A series can name a dead disk for a healthy member.** Seed 10000100140 shows it at `0b6a16fc`. An opener on an old disk opened a series while a member was out of reach, and named the disk that this member had lost twelve seconds before.
   `seats` counts incarnations and not disks, so peers that saw different restarts of one disk probably did not outvote it. The member abstained in that series. Two more disks were then wiped, which made half, and the group gave up on 64 epochs.
   No answer was wrong, but a transaction there would have needed an operator. The opener now counts disks, which it tells apart by how close their incarnations are, and a tie no longer goes to itself.
   That seed, 10000900500 and 10000900539 pass with that change alone. It can still happen if most of those in reach have not heard of the new disk.
5. A retirement takes every member of both groups, even where a majority is wide.
6. Participants still keep registers and vetoes, which an even group hardly uses.
