# A thrifty link to services, and no send queue

**Problem.** With each of 400 services in a process of its own, `136a0c2` needed 45 packets and over 90 context switches for a booking that
nothing was batched with. Each prepare, vote and outcome had a spare copy and an acknowledgement, and nearly every one of those woke a process. Sending was also 43% of an
acceptor's CPU, and its answers to clients and to other acceptors waited in one queue behind hundreds of packets for services.

## What we built (`494840a`)

- **The vote acknowledges the prepare, and the outcome needs no prompt acknowledgement.** Such *lazy* messages start no quick timer at their sender, since
  their receiver is waiting and has one. A lost vote is repaired by the acceptor's probe, and a lost outcome by the participant's ping.
- **Spare copies only ride** in packets that are going anyway. They get packets of their own again from 14% loss, or a round trip of 4 ms.
- **No send queue.** Packets for acceptors and clients leave from the turn. Those for services are built only when one of two sending threads is free.

Two cases took thought. A vote may be lazy only if its packet carries the acknowledgement that the acceptor is waiting for. After a slow prepare, or a probe, it does not, and
nobody would notice its loss for milliseconds. That is one booking in eighty at 5% loss, so it would have set the p99. And a bare acknowledgement must carry the
lazy messages that are still in transit, or it tells the peer to stop asking for one that it never got.

With [the participant and the log](run-to-completion.md), on an 8-core machine with 100 service processes at 2,500 bookings a second and 5% loss, one run on each of three machines:

| | p99, ms | CPU, µs | switches | packets |
| --- | --: | --: | --: | --: |
| `136a0c2` | 11.0 to 21.5 | 2,242 to 2,434 | 91 to 94 | 45 to 46 |
| `231f339` | 4.9 to 6.3 | 1,482 to 1,853 | 42 to 48 | 28 |

**The price** is that a silent service is suspected after about 45 ms, where it took 15.

## What lost

These are single runs of 5 s on a 32-core machine, with 400 processes at 20,000 a second unless they say otherwise. Only the first option was committed; the others were one-line changes.

| option | result | |
| --- | --- | --- |
| stretch every timeout when more than six peers are silent (`494840a`) | p99 54 to 123 ms, against 51 to 64 without. On separate machines at 30,000 a second, a lock p99 of 170 ms against 64 and 92. | removed in `e453042` |
| no sending threads | p50 41 to 53 ms, against 18 to 36 | lost |
| six sending threads | p99 64 ms, against 59 | no gain |
| spares in packets of their own on busy links | `peak`: p99 10.8 and 11.1 ms against 11.3 and 11.8, for 29% more packets | too small to keep |
| outcomes wait 3 ms for a prepare to ride with | p99 55 ms against 59, and locks no shorter | no gain |
| one coordinator for the group | p99 30 ms against 59, and 17% less CPU. At 30,000 a second its one thread was the limit: 1,332 ms. | not until an acceptor uses several cores |

## Wrong guesses

- We took many silent peers for a sign that a machine was short of CPU. But the number that loss alone leaves silent is the rate times the round trip, and at 4 ms that
  was always above the threshold. So every repair on separate machines waited up to eight timeouts.
- We thought that what remained on separate machines was the link's doing. It is mostly the machines'. With **no loss at all** the p50 was 26 ms and the p99 62, against
  27 to 32 and 78 to 172 with 5%. A bare ICMP ping from the services' machines, beside the load, took 2 to 8 ms at the median and up to 30 at the p99, and several
  had a third or more of their CPU taken by their host. A booking waits for the slowest of five.
