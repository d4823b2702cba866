# Several cores for an acceptor

[Shards of the link](link-shards.md) have since replaced the two stages that this entry chose.

**Problem.** One thread did nearly all of an acceptor's work, so a group's top rate was that of one core. We also wanted [one coordinator for a whole group](steering.md),
and one thread could not coordinate 30,000 bookings a second for 400 service processes.

We profiled `peak` at 120,000 a second, of which 57,000 committed. Each acceptor's main thread was 89% busy, at 15 µs for each booking of the group:

| | share of the main thread |
| --- | --: |
| the state machine, with its log records | 60% |
| decoding and encoding messages | 16% |
| reading the socket | 8% |
| sending to the other acceptors and the clients, and the link's timers | 7% |
| decrypting | 3% |

The state machine's profile was flat, and nearly all of it was cache misses. On these virtual machines a read that misses the core's own cache takes 190 to 400 ns.
The one large item was the heap of timers, which fetched each time from its transaction.

## Options

- **A. Threads that only read and decrypt packets.** By the table they would take about a tenth of the work, or a fifth if they decoded too. Not built.
- **B. A pipeline of two stages** (`7855ba1`, kept). One thread has the link, with decoding, encoding and each credential's share. Another has the state machine and nothing else.
- **C. Several state machines, each with some of the series.** Only this could grow without limit. But the series share a log, an incarnation, what is known of the members'
  disks, the limits and every session, and the rules for bad disks span all of them. That is a change to the protocol, and several groups on the same
  machines already give the same effect with no change. Not built.

B stands between the node and the state machine, and changes neither. The simulator runs what it ran before.

## How it works

**It splits only under load,** because each hand-over wakes a thread. The state machine moves out once the work has taken 70% of a thread for 50 ms, and back when both
halves together take under 50%. That is elapsed time, so a thread that waits for a CPU counts as busy.
The thresholds later became 90 and 70%, since `peak` split at the lower ones and gained nothing: its p99 was 17.4 ms against 13.4 on a quiet machine, and the same within the noise in two runs on a busy one.

**The queue between the halves is four of the link's turns,** and then the link waits. It counts turns and not messages, because [a credential's allowance](shares.md) is for
each turn. And a link that went on acknowledging would hide an overload, or a stuck state machine, from the peers that should turn elsewhere.

**The state machine cannot touch the link,** so it is given readings of each session's round trip and queue, every 5 ms or, with hundreds of sessions, a little less often.
Its messages are encoded later by the other thread. Those of the commit path never change once they are sent, and all others are copied.

## Results

**The target was twice the rate of `42e4503`, and it is missed.** We measured a quarter more on a quiet machine, with a shorter tail, and from a tenth less to a third more on busy ones.

On one machine the lab's clients and services run out of CPU first. So [`BenchmarkTopRate`](../internal/server/rate_test.go) gives three real acceptors the cheapest clients and services that speak
the protocol, all in one process, with 5% loss. The runs kept 1,200 bookings in flight, and lasted 3 to 14 s. Only the first row's machine was quiet. Each row's runs were made in turn.

| machine | `42e4503`, a second | its p99, ms | now on one thread, a second | its p99, ms | the pipeline, a second | its p99, ms |
| --- | --: | --: | --: | --: | --: | --: |
| quiet | 112,000 | 34 | 102,000 | 34 | 140,000 | 19 |
| a busy host | 51,000 | 85 | 51,000 | 58 | 69,000 | 59 |
| shared with builds | 109,000 | 31 | 74,000 | 44 | 130,000 | 28 |
| the same | 109,000 | 45 | 91,000 | 35 | 114,000 | 37 |
| the same | 107,000 | 38 | 87,000 | 33 | 99,000 | 34 |
| the same, with files in memory | 107,000 | 31 | 79,000 | 40 | 97,000 | 39 |

Those are without the change to garbage collection below. With it and 2,400 in flight, one run on the shared machine carried 160,000 a second, with a p99 of 40 ms and 321 of 500,000 not committed. The state
machine's thread was then 93% busy, which is 5.8 µs for each booking of the group, and the link's was 83% busy. On one thread it had been 12 µs.

Part of the gain only makes up for lost ground. In one pair of profiles the state machine took 30% longer than at `42e4503`, and no one function accounted for that.

In the lab, `peak` at 90,000 a second on a busy host failed 14% and 28% of its bookings with the pipeline, against 22% and 42% on one thread. At 30,000, that host was too unsteady to tell the two apart,
in `peak` or in `harborline`. As the sole coordinator of `harborline`, an acceptor used 1.5 cores: 0.55 for the link, 0.3 for the state machine and about 0.5 for sending to the services.

## Garbage collection

An acceptor's live heap is small, so under load it collected several times a second. Each collection stops every thread twice, and must wait for any that is waiting for a CPU. It now
allocates at least 96 MiB between two collections. These are one acceptor's first 8 s in `harborline` at 15,000 a second, on a machine that was also busy with builds:

| | collections | stopped in all, ms | longest for one, ms | most memory, MB |
| --- | --: | --: | --: | --: |
| before | 25 | 203 | 30 | 99 |
| after | 5 | 5 | 1 | 203 |
| after | 5 | 18 | 12 | 205 |
| before | 32 | 227 | 21 | 108 |

The two runs before failed 53% and 7% of their bookings, and the two after failed none, but the machine's other load was changing too. `BenchmarkTopRate` was faster in five pairs of seven.

## What failed, and our wrong guesses

- The first version took a batch off its queue in one assignment, `b, queue = queue[0], append(queue[:0], queue[1:]...)`. Go may run the `append` first, so it lost batches. The protocol
  repeats nothing within a session, and the lab reported 39,000 violations of P4. It was never committed. A test now checks the order of 50,000 calls while the pipeline splits and joins at random,
  and all the server's tests pass between the two arrangements every 20 ms.
- We expected the link to be the larger half, since sending had once been 43% of an acceptor's CPU. That had already moved to other threads.
- We tried four ways to spare the state machine its cache misses: locking it to a thread, spinning in place of sleeping, touching each batch's messages before
  handling them, and huge pages for the heap. In one quiet run each, the first, third and fourth gave 7%, 3% and 5%, which is less than runs differ by. Spinning was tried only on a busy machine, and gave nothing. None was committed.
- We looked for closings as the reason why commits sag in `overload`. No epoch closes until 20 s after it ends, and the overload is over by then. On one machine the clients took 13 cores to
  make and refuse 300,000 bookings a second, while each acceptor took less than one. The figure measures what CPU the clients leave.

## What it costs

Under load an acceptor uses more CPU for each booking, since every message crosses between two cores' caches, and about 100 MB more memory. The state machine is still one thread, and is the next limit.
`keelwright_busy_seconds_total` shows how near it is.
