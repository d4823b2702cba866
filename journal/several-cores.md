# Several cores for an acceptor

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

**The queue between the halves is four of the link's turns,** and then the link waits. It counts turns and not messages, because [a credential's allowance](shares.md) is for
each turn. And a link that went on acknowledging would hide an overload, or a stuck state machine, from the peers that should turn elsewhere.

**The state machine cannot touch the link,** so it is given readings of each session's round trip and queue, every 5 ms or, with hundreds of sessions, a little less often.
Its messages are encoded later by the other thread. Those of the commit path never change once they are sent, and all others are copied.

## Results

In one quiet run of `BenchmarkTopRate`, one thread carried 102,000 bookings a second with a p99 of 34 ms, and the pipeline 140,000 with 19 ms.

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

Under load an acceptor uses more CPU for each booking, since every message crosses between two cores' caches. The state machine is still one thread, and is the next limit.
`keelwright_busy_seconds_total` shows how near it is.
