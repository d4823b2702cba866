# Lanes, and where a booking waits at its coordinator

**Problem.** A booking passes through its coordinator three times: as a submission, as its last vote, and as the other
acceptors' answer. In `harborline` those passes took 1.8, 1.3 and 2.3 ms at the median, and 6.2, 3.8 and 4.5 when slow.
The coordinator took 120 µs and 26 allocations a booking, where a bare model of the protocol takes 76 µs. We blamed its
one state machine, and planned *lanes*: small state machines that collect votes on the link's threads.

**Lanes are not in the product, and the targets are missed.** No run here shows a p99 of 10 ms, 250,000 commits a second
in `BenchmarkTopRate`, or 150,000 in `peak`. Three smaller changes were kept.

## Where it waits

One booking in 32 was stamped at each hand-over, with the hold fixed at 4 ms, on a machine of 32 cores that ran nothing
else. The host took 0.5% of the CPU in this run, whose acceptors had `GOMAXPROCS=12`. Its neighbours without that were
alike. *Slow* is from the 97.5th percentile to the 99.8th. The scaffolding is at `c612b3a9`.

| waiting for | median, ms | slow, ms |
| --- | --: | --: |
| the four shards that have clients and services, five times | 2.8 | 8.1 |
| the state machine, three times | 1.0 | 2.6 |
| another acceptor, from the proposal to its answer | 1.9 | 2.6 |

**The shards were the longest wait, and the state machine the shortest.** The shards took 76 µs a booking, of which 40 were
in `sendmmsg`. By those waits, a turn came about every 0.9 ms where 0.3 was meant. We think that the services which a
shard wakes take its core, but did not trace that. The state machine took 18 µs, with a flat profile.

## What was kept

| change | its own effect |
| --- | --- |
| Six such shards, on 24 threads or more. | In a prototype with lanes, the p99 was 17.4 ms with three, 11.5 with four, 10.1 with six and 12.0 with eight. Six took 27 µs more than four. At 1,200 bookings a second, on four shared cores, acceptors took about 5% more CPU, and so did the services beside them. |
| Coordinations are reused, and votes and prepares are passed by value. | `BenchmarkTopRate` allocates 36 times and 10.2 KB a booking, where it had 49 and 13.6. That counts three acceptors, the clients and the services. The waits for the state machine fell by a tenth, below. |
| A closing chooses its list without Go's map and sort. | `BenchmarkSafeList` takes 0.35 ms for an epoch of 2,048, where it took 1.0. Its effect on the p99 was not measured. |

A sole coordinator closes fifteen epochs a second, and by a profile each choice had stopped its state machine for 1.6 ms.
That begins only after 20 s, so **a run of 10 s does not see it.**

After each of the last two changes, the simulator gave the same counters as before it, for 500 and 300 seeds.

## What was not

These took turns within one run of `harborline`, for 0.6 s at a time, on top of the first two changes. They are at
`a7f484c5`. **The host took 9% of the CPU,** the hold rose to over 7 ms, and the p99s say nothing. So these are the waits of
median bookings, and their noise is about as large as their differences. The first column leaves out the hold.

| | shards, ms | state machine, ms | another acceptor, ms | coordinator's CPU, µs | two followers', µs |
| --- | --: | --: | --: | --: | --: |
| no switch | 2.3 | 1.4 | 1.9 | 137 | 59 |
| without the reuse and the passing by value | 2.5 | 1.6 | 2.0 | 136 | 58 |
| **lanes** | 3.4 | 0.8 | 2.3 | 122 | 62 |
| The state machine spins between rounds. | 2.9 | 1.0 | 2.2 | 142 | 58 |
| Each shard sends to services on a second thread. | 3.1 | 2.6 | 2.6 | 139 | 62 |
| A follower's log thread polls the link between syncs. | 2.4 | 1.5 | 1.9 | 135 | 62 |
| It also waits for each sync on its thread. | 2.4 | 1.5 | 2.1 | 146 | 55 |

In a second run, with four shards and a host that took 22%, lanes cut the wait for the state machine from 4.0 ms to 1.7, and
the median from 34 ms to 33. The second threads cut the wait for shards from 8.1 ms to 4.9, and the median did not move.
They deserve another trial on a quiet host.

`BenchmarkTopRate` then ran twice for each build on that machine, with 2,400 in flight and for too short a time to close
epochs. The host was as busy.

| | thousands a second | state machine busy, % |
| --- | --- | --: |
| before these changes | 139, 110 | 95 |
| with the reuse and the passing by value | 144, 134 | 95 |
| and six shards | 137, 134 | 95 |
| and lanes | 132, 134 | 81 |

`peak` failed 42% of its bookings at 100,000 a second, and 45% with lanes, while the host took 17 to 20%.
On a quiet machine the first prototype of lanes had carried 194,000 to 203,000 a second, against 153,000. In `harborline` it had
taken the state machine from 20 µs to 13, saved no CPU in all, and had one p99 of 22 ms against 27 to 31.

| other trials | result |
| --- | --- |
| no garbage collection at acceptors, `GOMAXPROCS=12`, or waiting for a sync on its thread | Nothing that single runs could show. Every wait at a shard rose and fell with the host's share. |
| One system call finds the shards that have packets, while they share a thread (`ecc79eb2`). | Acceptors took 4% less CPU on four shared cores, but services, which it does not touch, took 8 to 13% less in the same slices. |
| A list's fingerprint is hashed in pieces of 3 KB. | 36 µs, against 40. |

## Why lanes were left out

Those figures are for lanes that skip admission, slow-first ordering, each service's measures and the simulator, so a whole one would
gain less. It would need all of this:

- **Credits.** A limit learns from the time of every vote, and is shared out by credential. If the state machine still
  does that for each part, it still misses the cache for each. If lanes close whenever votes are late, the
  group's rate falls just when it is overloaded, and stays down until the load is below the lower rate.
- **Voiding.** The state machine cannot show a store the votes that a lane holds. So each change of a service's sessions,
  and each listing of its commits, must void them.
- **Presence.** A lookup, a probe, a pause and a part that is being listed all look for the transaction in the state
  machine, and would not find it.

That is a second coordinator to keep right, for a wait of 1 ms. It would probably pay only above 150,000 a second.

## Wrong guesses

- We took the longest waits to be for the state machine, as [an earlier trace](the-slowest-bookings.md) had. That trace
  probably counted a message's wait for the sending shard as part of a pass.
- We expected a follower that polls and syncs on one thread to save 0.6 ms and a third of its CPU. We did not check
  that its shards were sharing a thread in those runs, without which it does not poll.

## What stands in the way

At the top rate the state machine is 95% busy. In a profile on four cores, accepting proposals was two fifths of that. The
largest single item, at 16%, was adding each commit to a list for each of its services. The benchmark's services never
raise their marks, so those lists only grow, and that overstates it. Submissions were a fifth, and votes and answers 15% each.
