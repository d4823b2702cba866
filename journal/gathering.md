# Batching at one coordinator, in place of at each service

The code and the documents now call this *coalescing*.

**Problem.** With [reads at intervals](moderation.md), `harborline` failed nothing but had a p99 of 56 to 78 ms, at an interval of only 12 ms. Two things explained the rest.

- A service's interval was part of its round trip, so the acceptor's timeout was about two intervals, and the repair then waited for a third. At 5% loss two bookings in five
  lose a prepare or a vote, so that set the median as well as the tail.
- Every service heard from three coordinators, so each batch was three packets in and three out.

## What we built (`2cbafd0`)

The acceptor does the batching. It sends to a service at most once in an interval, and at once after a pause. The service answers at once, so round trips stay short and a loss is
repaired in a millisecond or two. That only saves wake-ups if a service hears from one acceptor, so an acceptor that gathers says so, and all clients turn to the first member that does.
It comes on only with at least 48 peers that say their machines are short of CPU, and whose round trips show a queue. The services' own intervals are gone.
A review then found that one credential could turn it on for everybody. It now takes 48 credentials, each has one sample in a window, and the largest sample is left out.

## What we tried

`harborline` at 30,000 bookings a second, for 3 or 4 s, on 32-core machines whose hosts took little from them. A cell lists every such run. These were throwaway switches, and only the
last row was committed.

| option | p99, ms | CPU, µs | packets |
| --- | --- | --: | --: |
| reads at intervals, as before | 61, 61, 62 | 849 to 879 | 10.3 |
| with spare copies in packets of their own | 65 | 867 | 12.8 |
| with one coordinator | 63 | 738 | 7.8 |
| with both | 59 | 781 | 8.7 |
| gathering at three coordinators, every 12 or 20 ms | 204, 67 | 870 to 883 | 8.1 |
| gathering at one, every 4 ms | 146 | 796 | 6.0 |
| every 6 ms | 41 | 785 | 6.2 |
| every 8 ms | 42 | 771 | 6.1 |
| every 12 ms | 38 | 726 | 5.8 |
| every 12 ms, with outcomes waiting for a prepare to ride with | 35 | 732 | 5.8 |
| **an interval that follows the queue** | 37 | 742 | 5.8 |

So neither half is any use alone. Holding outcomes back was no better at other intervals (45 at 8 ms, 70 at 4), and would keep locks longer.

On 27 separate machines with real disks, alternating runs of 10 s had a p99 of 66, 70 and 67 ms before, and 56, 54 and 92 after, with half the packets. The last had one second of 178 ms,
which we did not explain. Gathering at three coordinators gave 58 ms there, for 37% more CPU. When the sole coordinator lost power, no booking failed, and that second's p99 was 162 ms.

[The benchmarks](benchmarks-one-machine.md) have longer runs on one machine.

## What did not help

The acceptors' threads waited for a CPU for longer than they ran, so we tried the scheduler first, with the old intervals:

| option | p99, ms |
| --- | --- |
| nothing | 62 |
| acceptors at `nice -10` | 61 |
| clients too | 67 |
| the shortest time slice for acceptors | 73, 60 |
| services as `SCHED_BATCH` | 60, 51 |
| huge pages for every heap | 59, 50 |

The wait only moved elsewhere, since the machine had no CPU to spare. With gathering it has a little, and single runs gave 33 ms with the acceptors at `nice -10`, and 30 ms with
`GOMAXPROCS=2` for services and clients as well. Those runs also had acceptors and clients take a turn only every 500 and 800 µs, which by itself did harm: 22 ms against 18 at 15,000 a second.
The lab uses none of these settings.

## Wrong guesses

- The first version left the sole coordinator when it seemed three times slower than another member, 750 µs further away, or had 128 transactions begin with no commit. On a crowded machine
  an idle member always looks better, so clients spread out again just when that cost most, and runs on busy hosts stayed at 160 ms or more.
- Wider margins were not enough. They looked right in runs of 3 s, but the first runs of 10 s had a p99 of 240 ms or more on a quiet host, and failed more bookings than the old code on a busy one. A log of each
  acceptor's interval and traffic showed two stable states, one at 33 ms and one, spread out, at 110 ms or worse. Any hiccup tipped it into the second. So clients no longer compare waits at all (`a200803`).
- The coordinator asks a slow service first, and took 12 ms of gathering for slowness. Its idea of distance now includes the interval.
- A cap of 12 ms left a starved machine no way out. With a cap of 12, 20 or 32 ms, runs of 10 s had a p99 of 40 to 43, 36, and 37 to 59 ms. At 36,000 a second the cap of 12 failed 1.4%, and that of 32 none. It is now 24.
  A higher limit on the coordinator's work in flight made no difference.
- Each packet was a sample, so one service could set the interval for all. A credential now has one sample in a window (`767f230`).
- We hoped for something in the services' profile, but it is flat. The two largest items were page faults in the embedded store's filter and its maintenance timer, about 3% each (`d68a66d`, `ac29a14`).

## What it costs

All of a group's transactions now depend on one acceptor's machine, where a third did, so its stalls show in the p99 of that second. Clients leave it if it dies, is cut off, is 4 ms further away than another member, or has no room.
They do not leave it merely for being slow, since they cannot tell that from the crowding itself, and no scenario measures that case. Steps are not gathered, since a transaction makes several in a row.

The code calls this coalescing (`internal/transport/coalesce.go`), because gathering there means collecting votes.
