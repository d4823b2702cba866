# Shards of the link

**Problem.** In `harborline` one acceptor coordinates every booking, and its one link thread was saturated while 30% of the machine was idle. A trace of one booking in 256 at `28b0bb78` showed that its three
passes through the coordinator took 5.2 ms at the median, and 23 ms in the slowest 3%. Shorter batches for the services only overloaded that thread further.

**The target was 1 ms at the median and 2.5 at the p99, with room for 50,000 to 100,000 bookings a second. It is missed.** The passes take about 2.7 and 8 ms, and the limit is now the state machine,
which is two thirds busy at 30,000.

## How it was measured

The tables are of `harborline` for 8 s, on otherwise idle 32-core virtual machines, with the two builds in turn after a warm-up run of each. One booking in 64 was traced, from where a message is decoded to where its consequence is encoded.
The tracing was not committed. Figures marked *shared* are from 13 cores of a machine that was loaded with other work, and only their ratios mean anything.

## Dealing out the sessions

- **By address.** A prototype steered by the source's IPv4 address, and knew the acceptors by their ports. That fails for IPv6, behind a NAT, and for acceptors that join later.
- **One thread that reads and hands packets on.** It is portable, but adds a hand-over to every packet. Not built.
- **By session id** (`70baba32`, kept). A classic BPF program on a `SO_REUSEPORT` group sees only the UDP payload, and needs no privilege.

Sessions between acceptors must all be in one shard, which keeps one session for each peer. Who is dialling is known only when the handshake ends. We considered having acceptors draw ids of a special form, but an earlier
release would find one only once in 256 tries. So the session moves to the first shard at that moment, and its id is added to the program. The packets have not changed.

The bounds on sessions, on their rate and on memory count across the shards, and those on handshakes are divided among them. A credential's allowance, queue and resends are for each shard, since they share out that shard's thread.

## Running the state machine

The earlier pipeline had a meter that split it into two threads and joined them again. Now whoever has news for an idle machine runs it, and hands it to its own goroutine after 100 µs if news keeps coming.

The prototype's shards had unbounded queues, and told the coalescer of the machine's lag by a separate path. Here a shard stops reading once the machine is 2 ms or 512 messages behind. The queue is then in the socket, where
round trips show it to the coalescer and to the peers alike. The machine's readings of each session follow that session's events, in place of a sweep of all of them every 5 ms.

**Shards alone made things worse.** These runs had no background senders, and the default `GOMAXPROCS`. Runs of 6 s on another such machine, shortly before the shards, had p99s of 83, 148 and 100 ms, at 770 to 810 µs.

| | p99, ms | three passes at the median, ms | acceptors' CPU, µs | all CPU, µs |
| --- | --- | --- | --- | --- |
| five shards | 213, 342, 136 | 10, 4.6, 4.6 | 167–173 | 859–868 |
| with a machine that spins | 424, 182, 190 | 7.2, 4.7, 3.9 | 196–205 | 869–878 |

We had expected the state machine to take 10 µs a booking, as it [once did](several-cores.md). It was at work for 81 to 94% of the time. Its profile is flat, and by a count from the code it touches about 200 cache lines a booking,
which 400 other processes keep evicting. The saturated link thread had also been doing us a service: its long turns made large batches for everybody else.

The next runs have `cluster.procs = 2`, cheaper services, and the changes in the next table but for the last two. So they do not show any one change's gain. Their shards polled every 400 µs.

| | p50, ms | p99, ms | three passes at the median, ms | and at the p99, ms | coordinator's cores | machine busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| five shards, which run the machine | 13, 13, 13 | 26, 23, 27 | 2.7, 2.8, 2.9 | 9.7, 9.1, 11 | 4.0 | 71–75 |
| four shards, and a machine that polls | 13, 13, 14 | 23, 23, 26 | 2.7, 2.6, 2.9 | 7.8, 8.0, 9.5 | 3.6 | 64–68 |

The first build's warm-up run had a p99 of 317 ms. Polling raised a follower from 0.7 to 0.9 cores, so only a machine that is over 35% busy polls. We kept five shards, since by subtraction three for the services would each be about 75% busy.

## Each change by itself

| change | its own effect | |
| --- | --- | --- |
| a busy machine polls on its own thread (`5b907da1`) | about a tenth less of its time, *shared* and in the table above | kept |
| a busy machine spins (`ce974ec5`) | 30 µs more CPU a booking, and no better p99 | removed |
| no background senders (`5b907da1`) | 6% less of the acceptors' CPU in one pair of runs, *shared* | deleted, as shards do their job |
| sleeping without telling Go's scheduler (`ce974ec5`) | none, *shared* | removed |
| huge pages for the heap (`3a06ee4e`) | They are granted, and an acceptor takes a few hundred page faults a second while its heap grows. One pair of runs showed 10% less CPU, *shared*, which is near the noise. | kept |
| polling every 300 µs while coalescing (`3a06ee4e`) | not separated from the noise | kept, on the prototype's evidence |
| one copy of each name, and a session's flags in one line (`3825fd31`) | not measured alone | kept |
| fetching a batch's state ahead in short loops (`ed1e157e`) | 4 to 5% of the machine's time, when switched every 10 ms within one run. Followers, for which it does nothing, differed by up to 17%. | removed |
| sending between the shards' batches of a round (`5b907da1`) | not measured alone | kept |
| spreading the sweep of marks (`48e67f9d`) | By a profile with 100 services, it had stopped the machine for about 1 ms a second for each hundred. | kept |

## What shards cost under a light load

Each shard had its own alarm and its own wake-ups. So the first now polls for all of them while their turns take under 60% of a thread (`9ebb8c35`). This is the acceptors' CPU with five shards against one, *shared*, from one pair of runs each:

| | each by itself | polled together |
| --- | --: | --: |
| `peak` at 1,200 a second | +42% | +2% |
| `peak-steps` at 1,000 a second | +75% | +4% |

At 200 a second, where nothing polls, they cost 6%. At 6,000 a second they had parted, and took twice the CPU of one shard, for a p99 of 17 ms against 42. Time that a thread waits for a CPU counts as work, so they part sooner on a crowded machine.

## Six acceptors, and a busy host

The last comparison met a host that withheld much of the CPU, so it does not say whether six acceptors are within a fifth of three. ∞ means that over 1% of bookings failed.

| acceptors | seconds that the virtual CPUs waited | p99, ms |
| --- | --- | --- |
| three | 15, 37, 87 | 36, 265, ∞ |
| six | 26, 81, 93 | 65, ∞, ∞ |

Each follower used 0.65 cores, of which its state machine was 0.18. So three more add about 65 µs a booking on a shared machine. In the runs that failed, the coordinator's machine had work for 95% of the time and a CPU for about a third of it.

## What is left to try

- **Number the services once,** when a message is decoded. A part now looks its name up in three maps of the state machine, and each leads to further misses.
- **One message and one record for a run of commits.** A prototype saved 8 to 14% of the state machines' and codec's time. It changes the formats.
- **Check a submission's hashes in its shard,** and relay a step's calls from shard to shard.
- **Collect less often.** The coordinator collects about every 0.85 s, and stops for 1 to 2 ms each time.
- **Give acceptors more weight with the scheduler** where they share a machine.
- **Several state machines.** Until then, a rate above about 45,000 a second with this many processes needs more than one coordinator.
