# Fewer wake-ups for the same wait

**Problem.** `harborline` had a p99 of 45 to 85 ms. [Coalescing](gathering.md) sent to a service at most once in an interval, and at once after a pause. The 300 quietest services have a pause before most messages,
so each still woke twice for a part: for its prepare, and for its outcome. Every wake-up costs about 60 µs before any work. And a busy client polled its socket every 150 µs, at five context switches a booking.

## What we built

- **The interval counts from the first message that waits** (`ddd1fb0d`). The longest wait is the same, and that is what a p99 over five services sees. A service that gets λ parts a second then has λ/(1+λh) batches.
- **An outcome waits for a prepare to ride with,** for eight intervals and at most 16 ms. Its locks are held that much longer. But a transaction that wants them through the same coordinator brings the outcome along, so only
  others wait: the application's own SQL, a read of one's writes, or another group. A service puts off its ping by as much.
- **While an acceptor coalesces, a quiet client's submission and outcome are lazy too,** unless its copies are [in vain](copies.md). That spares it two wake-ups for acknowledgements.
- **A busy client's callers take its turns.** They are awake anyway. Its own alarm rings only if they pause.
- **Clients gather at one coordinator as soon as there is any queue,** and not from an interval of 2 ms. The interval follows five times the queue beyond 250 µs, where it followed eight times that beyond 500 (`ac73bdd8`).

## What each gained

All are single runs of 5 s on 32-core machines, at 30,000 a second unless they say otherwise, with switches like those of `17d67195`. Each table is one machine. **Runs of one build vary by a factor of two in the p99,** so only the counts and the large steps mean much.
A batch is a service's sync. ∞ means that over 1% failed.

Before the link had [shards](link-shards.md), nothing helped: every variant had a p99 of 75 ms to ∞, on a host that was partly busy. With the first shards:

| change, by itself | p50, ms | p99 | CPU, µs | batches a booking |
| --- | --: | --: | --: | --: |
| none (an early run on that machine) | 89 | ∞ | 879 | 1.16 |
| copies | 54 | 814 | 889 | 1.25 |
| counting from the first message | 50 | 618 | 883 | 1.14 |
| that, and outcomes ride | 25 | 125 | 859 | 1.11 |
| callers take turns | 35 | 407 | 901 | 1.38 |
| all four | 25 | 212 | 853 | 0.99 |

The machine was full in all of them, and the interval took up whatever was saved. Later, with [cheaper services](a-cold-service.md) and a fixed interval:

| interval, ms | variant | p50 | p99 | CPU | batches |
| --: | --- | --: | --: | --: | --: |
| 2.5 | | 16 | 85 | 871 | 1.45 |
| 4 | two runs | 24, 14 | 116, 44 | 870, 855 | 1.35 |
| 6 | | 16 | 70 | 851 | 1.19 |
| about 15 | following the queue | 22 | 153 | 797 | 0.90 |
| 4 | the client polls, as before | 17 | 77 | 865 | 1.34 |
| 4 | callers take a turn every 400 µs, not 150 (**kept** while coalescing) | 12 | 27 | 852 | 1.35 |
| 3 | `cluster.procs = 2` | 11 | 20 | 844 | 1.52 |

With 100 clients at 25 a second each, on a shared machine, lazy submissions and outcomes took a client's CPU from about 640 µs a booking to 520.

The rule for the interval, on three more machines:

| | p50 | p99 |
| --- | --: | --: |
| eight times the queue beyond 500 µs, gathering from 2 ms | 13, 14 | 32, 28 |
| beyond 250 µs, gathering from 200 µs | 13 | 23 |
| and at most 6 ms | 13 | 34 |
| eight times, with the acceptor's later work | 12, 13 | 21, 30 |
| the same with `procs = 2` | 9.3 | 16 |
| five times, `procs = 2`, and acceptors at `nice -10` | 7.9 | 14 |
| on a slower host: five times | 12, 15 | 24, 36 |
| three times | 13 | 27 |
| five and three times with `procs = 2` | 11, 12 | 21, 22 |

## What did not help

The controls had a p99 of 21 and 30 ms, but for the heap, whose controls had 24 and 36.

| option | p99, ms |
| --- | --: |
| acceptors at `nice -10`; clients too | 23; 27 |
| a time slice of 100 µs for acceptors | 28 |
| two shards for services and clients, not four (CPU 704 µs); eight (852) | 37; 21 |
| polling every 550 µs at acceptors and 700 at clients | 22 |
| 384 MiB between an acceptor's collections, not 96 | 33, 32 |

Three settings of the services' own processes did help, and are not the library's to make. `SCHED_BATCH` gave 16.5 ms. At an interval of 4 ms, `GOGC=1000` saved 38 µs, and `GOMAXPROCS=8` everywhere 25.

## Where the rest goes

`go run ./verify/lab/stages DIR` divides a run's waits. In one with a p99 of 21 ms:

| | to the last service's lock | to its vote | to the client |
| --- | --: | --: | --: |
| the median | 7.7, of which about 6 is the interval | 0.6 | 3.3 |
| the p99 | 12.7 | 1.0 | 6.9 |

**The limit is now the machine's CPU.** Queues grow from about 24 busy cores, and the interval rises until the load fits. A batch costs about 135 µs at the margin, and even an interval of 15 ms leaves 0.9 of them a booking.
Beside those, a booking costs about 180 µs in acceptors, 130 in clients and 320 in services, or over 60 for each part. The floor allowed 150 for all three. The profile is flat, and looks like cache misses in 400 cold processes.

The first second after a cold start often has twice the later seconds' p99. That shrinks with `procs = 2` or a high `GOGC`, so it is probably the first collections of 400 small heaps, each on up to 32 threads.

## Wrong guesses

- We expected outcomes that ride to save 15% of the CPU. Under a controller that fills the machine, a saving shows as a shorter interval, and the CPU stays near 800 µs.
- The first rule for [leaving a slow coordinator](steering.md#a-slow-sole-coordinator-and-a-slow-replica) probably split the clients after every stall. A build with it had a p99 of 83 to 148 ms, against 45 to 65 for `28b0bb78`, though other changes lay between them.

## Left to try

- With three zones 5 ms apart and 400 processes, one run had a p99 of 399 ms. Each zone's clients keep their own coordinator, and the direct path triples the votes. It should relay while it coalesces.
- With fewer than 48 credentials nothing is coalesced. 40 processes had a p99 of 22 ms and 100 had 17, on a busy host, so there may be a small hole.
- A service's 2.3 KB of garbage for each part, and the client's two thread wake-ups for each booking.
