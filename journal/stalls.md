# What the brief stalls are

**Problem.** Half of `harborline`'s slowest 1% began in a few spells of 20 ms, and [we had not found why](where-the-time-goes.md). We had called them stalls of the whole machine.

## The traces

These are of `6240f1a8`, on a machine of 32 cores that ran nothing else, and whose host took 2.5 to 4%. One run was sampled for 10 s with `perf record -a -g -F 1500 -k CLOCK_MONOTONIC`, and
another had every switch and waking recorded. The lab's history uses that clock, so each booking can be laid beside the samples. The sampled run had a p50 of 9.9 ms, and one without `perf` had 8.5.

**The machine does not stall.** In the slow spells it was more idle than usual, and no core went unsampled. These are means for the bookings of a tenth of a second, in ms:

| | to the first lock | from there to the last voter's | its sync | to the answer |
| --- | --: | --: | --: | --: |
| passes through the coordinator's state machine | 1 | 0 | 0 | 2 |
| the quickest tenth of a second | 2.2 | 2.4 | 0.5 | 2.8 |
| a slow one | 4.4 | 3.5 | 0.7 | 6.9 |
| the slowest | 6.2 | 3.8 | 0.7 | 9.9 |

The first and the last phase rise together, as one to two, and those between them hardly do. That points to the state machine, though we did not time its queue in these runs.
It was 72% busy: 24 µs a booking, where it needs 7 at its top rate, with warm caches. So whenever it loses its core for a while, it takes over twice as long again to catch up.

**Each of the coordinator's collections is a slow spell.** It collected every 2.5 s. Marking took 7 to 10 ms, in which it answered about a third as many bookings as usual, and sweeping slowed it for 20 ms more.
That is about 1% of all bookings, so it would set the p99 if nothing else did. Clients collected every 0.75 s and the busiest service every 3 s. To leave out the bookings beside theirs moved the p99 by only 0.4 and 0.1 ms.

**To wake a process costs its sender about 15 µs here.** That is 24 of the 56 µs a booking that the coordinator spends in sending, and it is the price of interrupting another virtual core. The rest of its shards' profile is flat: no line has over 1.5 µs.

## What did not help

These took turns within six runs of 45 s, for a quarter of a second at a time, at `cba36e93`. The host took 5% of the CPU. Each figure is the median of 51 to 131 turns.

| | idle, % | p50, ms | p99, ms | from the last vote to the answer, ms |
| --- | --: | --: | --: | --: |
| no switch, with a hold of 3 ms | 26.3 | 12.7 | 19.0 | 3.65 |
| a hold of 2 ms | 25.6 | 12.6 | 20.5 | 4.19 |
| a hold of 4 ms | 26.3 | 12.5 | 18.0 | 3.51 |
| A hold of 4 ms counts from the submission's arrival, and so absorbs a late first pass. | 25.1 | 13.4 | 23.2 | 4.69 |
| The state machine spins. | 25.3 | 12.5 | 19.7 | 3.77 |
| It keeps one thread. | 25.8 | 11.9 | 17.8 | 3.66 |
| The acceptors' own shard spins. | 24.7 | 13.4 | 21.3 | 4.07 |
| Every shard spins. | 22.0 | 14.6 | 23.2 | 4.44 |
| Acceptors wait for a sync on their thread. | 26.5 | 12.9 | 19.7 | 3.85 |
| They ask for a time slice of 100 µs. | 26.2 | 12.6 | 19.7 | 3.90 |
| Clients take turns every 150 µs. | 24.9 | 12.9 | 20.7 | 4.06 |
| no loss at all, with the same copies | 26.5 | 12.8 | 19.9 | 3.89 |
| two copies of each packet | 19.5 | 16.6 | 28.7 | 6.67 |
| Acceptors run at real-time priority. | 11.5 | 58.6 | 221 | 15.7 |

The last row spoilt the trial. It raised the hold, which then took seconds to fall, so every other row is about 3 ms too slow and differences under 1 ms mean little. A variant that can overload the system needs runs of its own.

**What follows.** Whatever takes CPU makes the tail longer, even if it shortens a wait: 7% of the machine cost 10 ms. Loss is not what sets the p99. So only less work helps, and most of all in the state machine.

## Fewer collections

At `c0e8d4a3` an acceptor with 32 threads allocates 384 MiB between collections, and not 96. That build also has [another trial](groups-and-the-wait-on-separate-machines.md#without-the-needless-hold). It ran in turn with `fa09dc3f`, for 25 s.

| build | stolen, % | p50, ms | p99, ms | CPU, µs | an acceptor's memory, MB |
| --- | --: | --: | --: | --: | --: |
| `fa09dc3f` | 8.6 | 12.3 | 69.1 | 752 | 445 |
| | 0.2 | 7.8 | 12.5 | 792 | 531 |
| | 0.1 | 7.6 | 11.3 | 791 | 429 |
| `c0e8d4a3` | 0.4 | 8.7 | 14.9 | 809 | 686 |
| | 0.2 | 8.0 | 12.6 | 810 | 687 |
| | 6.5 | 10.5 | 20.9 | 779 | 694 |

It gained nothing that shows, for half as much memory again, and was left out. [Runs](runs.md) had already cut the garbage, and we had expected too much of what was left.
