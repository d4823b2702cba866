# Lanes, and where a booking waits at its coordinator

**Problem.** A booking passes through its coordinator three times: as a submission, as its last vote, and as the other
acceptors' answer. In `harborline` those passes took 1.8, 1.3 and 2.3 ms at the median, and 6.2, 3.8 and 4.5 when slow.
The coordinator took 120 µs and 26 allocations a booking, where a bare model of the protocol takes 76 µs. We blamed its
one state machine, and planned *lanes*: small state machines that collect votes on the link's threads.

**Lanes are not in the product, and the targets are missed.** No run here shows a p99 of 10 ms, 250,000 commits a second
in `BenchmarkTopRate`, or 150,000 in `peak`. Three smaller changes were kept. [Runs](runs.md) came later.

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
| Coordinations are reused, and votes and prepares are passed by value. | `BenchmarkTopRate` allocates 36 times and 10.2 KB a booking, where it had 49 and 13.6. That counts three acceptors, the clients and the services. The median wait fell by 0.6 ms, below. |
| A closing chooses its list without Go's map and sort. | `BenchmarkSafeList` takes 0.35 ms for an epoch of 2,048, where it took 1.0. Its effect on the p99 was not measured. |

A sole coordinator closes fifteen epochs a second, and by a profile each choice had stopped its state machine for 1.6 ms.
That begins only after 20 s, so **a run of 10 s does not see it.**

After each of the last two changes, the simulator gave the same counters as before it, for 500 and 300 seeds.

## What was not

These took turns within one run of `harborline` of 28 s, for 0.6 s at a time, on top of the three changes and a hold that
rests at 3 ms. They are at `9df4525f`, and the host took 1.4% of the CPU. The waits are those of median bookings, and leave
out the hold. The p50 and p99 are from the link of the client and back. Each p99 rests on about 60 bookings, and is noise.

| | p50, ms | p99, ms | shards, ms | state machine, ms | another acceptor, ms | coordinator, µs | two followers, µs |
| --- | --: | --: | --: | --: | --: | --: | --: |
| no switch | 9.1 | 20 | 1.6 | 0.9 | 1.5 | 163 | 52 |
| without the reuse and the passing by value | 9.7 | 44 | 1.8 | 1.0 | 1.6 | 161 | 53 |
| **lanes** | 8.9 | 22 | 1.7 | 0.4 | 1.5 | 160 | 50 |
| The state machine spins between rounds. | 8.9 | 32 | 1.6 | 0.4 | 1.6 | 170 | 54 |
| Each shard sends to services on a second thread. | 9.6 | 26 | 1.4 | 1.0 | 1.6 | 182 | 50 |
| A follower's log thread polls the link between its syncs. | 9.3 | 17 | 1.6 | 0.9 | 1.6 | 162 | 46 |

**The coordinator now takes more CPU than before,** 163 µs against 130. Six shards, polls that come twice as often and a
shorter hold all add to that. The whole run had a p99 of 27 ms, and one of 6 s with six acceptors had 30.
Two earlier runs at `a7f484c5`, from which the host took 9 and 22%, showed no gain in the median from any switch.

`BenchmarkTopRate` ran with 2,400 in flight. Only the last row lasted long enough to close epochs. In each run without lanes,
up to 0.2% did not commit.

| | thousands a second | on a busy host | state machine busy, % |
| --- | --: | --- | --: |
| before these changes | 137 | 139, 110 | 97 |
| with them | 137 | 137, 134 | 96 |
| and with lanes | 175 | 132, 134 | 92 |
| with them, for 36 s | 138 | | 98 |

So **the changes that were kept do not raise the top rate, and lanes do, by about a quarter.** Their first prototype had carried
194,000 to 203,000 a second against 153,000, on another machine. In `harborline` it had taken the state machine from 20 µs to 13,
and saved no CPU in all.

`peak` failed 26% of its bookings at 100,000 a second, and 55% at 150,000. Its first acceptor waited for a core for longer than it ran.
On the busy host it failed 42% at 100,000, and 45% with lanes.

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

That is a second coordinator to keep right, for half a millisecond of the main job. It is worth building once one group
must carry more than about 130,000 a second.

## Wrong guesses

- We took the longest waits to be for the state machine, as [an earlier trace](the-slowest-bookings.md) had. That trace
  probably counted a message's wait for the sending shard as part of a pass.
- We expected a follower that polls and syncs on one thread to save 0.6 ms and a third of its CPU. It saved no time, and a
  tenth of the CPU. That is too little to bring back a design that [once hurt the tail](an-acceptors-cost.md).

## What stands in the way

At the top rate the state machine is 95% busy. In a profile on four cores, accepting proposals was two fifths of that. The
largest single item, at 16%, was adding each commit to a list for each of its services. The benchmark's services never
raise their marks, so those lists only grow, and that overstates it. Submissions were a fifth, and votes and answers 15% each.
