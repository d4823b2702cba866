# Votes relayed by the coordinator, or sent to every acceptor

A commit takes six hops if votes go through the coordinator, and four if they go straight to the acceptors. We built both, kept the
first, and later [added the second for long links](#both-chosen-by-distance).

- **Broadcast** (`a50b37c`). Participants vote to the whole group, and each acceptor reports to everybody. Only the first
  service's Prepare carries the list of participants, and the id certifies that list without the payloads. Every acceptor
  must know the client, and participants and clients count quorums. Its kill-step tests were adapted along with it, and
  two of three runs of them failed, for reasons that were not run down at the time; [see below](#why-the-kill-tests-failed).
- **Relayed** (`09ab07a`, kept). The coordinator gathers the votes, proposes them together and announces the outcome.

Three runs of 5 s each, in turn, on [an idle 32-core machine](comparisons.md), with 5% loss. Times are in ms, and
costs for one booking. The checker found nothing in any of them.

| case | version | p50 | p99 | lock p99 | packets | bytes | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | broadcast | 6.44, 8.75, 5.79 | 15, 48.1, 12.4 | 12.8, 24.8, 10.3 | 7.3, 6.7, 7.69 | 3854, 3874, 3882 | 464, 520, 445 |
| peak | kept | 6.4, 8, 5.81 | 14.6, 18.4, 13 | 12.1, 15.8, 11.2 | 7.07, 6.75, 7.33 | 2694, 2719, 2691 | 446, 497, 419 |
| delay-5ms | broadcast | 27.9, 32, 27.4 | 53.4, 60.6, 59.6 | 37.5, 40.8, 36.5 | 6.99, 6.19, 7.24 | 4380, 4216, 4401 | 529, 597, 506 |
| delay-5ms | kept | 38.7, 42, 37.9 | 69.2, 65.7, 57.4 | 48.7, 49.2, 41.6 | 6.58, 6.26, 6.84 | 2926, 2884, 2966 | 517, 572, 490 |
| rate-3000 | broadcast | 3.77, 4.39, 3.5 | 6.87, 10.5, 6.48 | 5.99, 8.78, 5.67 | 42.2, 41.8, 42 | 6502, 6510, 6473 | 3288, 3448, 3070 |
| rate-3000 | kept | 4.69, 4.41, 3.43 | 10.9, 9.23, 6.96 | 9.46, 8.47, 6.05 | 33, 32.9, 32.9 | 4623, 4612, 4597 | 3233, 3150, 2716 |

**With distance, broadcast wins**: the median is one round trip shorter, as the hops predict, and locks are held 5 to 11 ms less at
the p99. The p99 wait was better in two runs of three. At 3,000 a second it is perhaps a little quicker too, for 28% more packets.

**At peak it gains nothing**, and costs 43% more bytes and 4 to 6% more CPU. We expected far more packets as well, but
at this rate the extra messages share packets that were going anyway.

We kept relaying: it is as fast where the acceptors are near, it is cheaper, and the quorum rule stays in the
acceptors alone. For a cluster spread over regions the choice would be worth making again.

## Both, chosen by distance

**Problem.** With acceptors in several zones the hops are the wait, and on short links the extra messages are pure cost.

**The direct path is laid over relaying, and replaces none of it** (`3313cc6`). A coordinator whose majority is at least 3 ms of round
trip away sends each acceptor a Gather, and marks its Prepares. The participants copy their final votes to the whole group. Each
acceptor accepts once it has them all, or one veto, and tells the client and the participants, who count F+1. The coordinator
meanwhile goes through its six hops as ever. In zones, the vote reaches the participant's own acceptor at once, and that acceptor
is one of the two that the participant then hears, so a booking crosses between zones three times and not four.

| | `a50b37c` | now | why |
| --- | --- | --- | --- |
| what begins a gathering | any service's vote | only the coordinator | Services could have committed a transaction that no client submitted, and one could fill an epoch's gatherings for everybody. |
| votes that come too early | shared one table | wait in their own service's | A flood then costs only its sender. |
| when the coordinator relays | after a timer | always | The new path needs no timer, resend or recovery. It costs the messages that the timer saved. |
| a "no" | relayed, with a phase 1 | direct, if it is a veto | A decline is as quick as a commit. |
| results of steps | did not exist | ride on each acceptance, up to 1 KiB | Longer ones come once, from the coordinator. |

**Old disks.** A client knows nothing of incarnations, so only a seated one speaks to it, and F+1 of those are a quorum in ballot 0
by the existing rule. The model has that step. It gives two outcomes if a restarted member speaks, or if one acceptance is believed.
We also expected two outcomes if ballot 0's commit and abort were counted together, and the model found none: that takes a
service that contradicts itself, which it leaves out. They are counted apart anyway. Of seven planted bugs the simulator caught six
within 200 seeds. It missed the restarted member that speaks, which has a test of its own.

Such a service gains something. To have acceptors take both values in ballot 0 used to need a second coordinator, and now needs only
a long link. It still reaches only its own transactions, as [the threat model](../docs/concepts/security.md) says.

In simulated time, with 5% loss, 4,000 bookings a second and one seed (`go test -run '^$' -bench Distance -benchtime 1x ./verify/sim`).
The figures are round trips of 10 ms, of which the model's stores and disks take about 0.2 to 0.4.

| | relayed, p50 | direct, p50 | relayed, p99 | direct, p99 |
| --- | --: | --: | --: | --: |
| 5 ms each way everywhere | 3.39 | 2.39 | 3.76 | 2.70 |
| the same, with half declined | 3.34 | 2.34 | 3.71 | 2.68 |
| three zones, 5 ms apart | 2.36 | 1.70 | 2.70 | 1.99 |
| the same, with half declined | 2.29 | 1.41 | 2.69 | 1.95 |

**On a cluster that was short of CPU it lost.** These are single runs of 3 s of `peak`, on a 32-core virtual machine whose host was busy too. Times are in ms.

| | relayed, p50 | direct, p50 | relayed, p99 | direct, p99 | relayed, lock p50 | direct, lock p50 |
| --- | --: | --: | --: | --: | --: | --: |
| 5 ms each way everywhere | 49.1 | 47.8 | 70.7 | 100.0 | 35.1 | 29.3 |
| three zones, 5 ms apart | 32.8 | 37.6 | 57.4 | 100.7 | 30.4 | 26.8 |
| 1 ms each way, where it is not used | 17.8 | 18.3 | 38.0 | 53.2 | 13.4 | 12.5 |

So a coordinator then also relayed while queues added a quarter to its round trip to a majority. Timed on a cluster, that rule proved too quick, and
[it was replaced](long-links.md).

### What went wrong

**It broke P4 for a client that is short of CPU.** Such a client got four messages for each outcome. In the simulator's test of
starved processes, moved to 5 ms links, 20 seeds of 20 failed, nearly all with a wait of over five seconds, and none without the direct path. So an acceptor now
leaves out a peer that is 20 ms behind. Our first measure was the age of the oldest unacknowledged message, and 12 seeds still failed: a starved client submits
just after it has acknowledged everything. The round trip's excess over the distance left 3. With both, and with the new limits on work in flight, which came at the same time, none failed.

### Not built

With a Paxos record for each participant's vote, a booking in zones could cross only twice. But closing and recovery rest on a
transaction's instances sharing one record, and each acceptor would write five records where it writes one.

### Why the kill tests failed

We could not make `a50b37c` fail as it stands, in over twenty runs on two busy machines, and the logs of the first failures are gone. We did find a race
that fits them, since it touches only the four-hop version. The test began once all were connected. If the second acceptor had connected late, the coordinator
needed up to 10 ms and a sync to open a series that seated it, and a quick client minted in the one before. An unseated acceptor rightly reports to no
participant, so the script waited for ever. With that acceptor started late and the 10 ms made 400, `a50b37c` failed in just that way and its parent passed. So did the
new scripts, until the set-up waited for a series that seats everybody (`e92a25f`). The protocol was not at fault in it.
