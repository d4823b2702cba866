# Where a booking waits at its coordinator

**Problem.** A booking passes through its coordinator three times: as a submission, as its last vote, and as the other
acceptors' answer. Together those took 5.4 ms at the median and 14.5 ms when slow. We blamed the one state machine, and
planned *lanes*, small state machines that collect votes on the link's threads.

## The measurement

One booking in 32 was stamped at each hand-over in `harborline`, with the hold fixed at 4 ms, on a machine of 32 cores
that ran nothing else. This is the run from which the host took least, 0.5% of the CPU. *Slow* is from the 97.5th
percentile to the 99.8th. The scaffolding is at `c612b3a9`.

| waiting for | median, ms | slow, ms |
| --- | --: | --: |
| the four shards that have clients and services, in five places | 2.8 | 8.1 |
| the state machine, three times | 1.0 | 2.6 |
| another acceptor, from the proposal to its answer | 1.9 | 2.6 |

**The shards were the longest wait.** They took 76 µs a booking, of which 40 were in `sendmmsg`, and a turn came about
every 0.9 ms where 0.3 was meant. The state machine took 18 µs, with a flat profile.

## Each change by itself

| change | its own effect | |
| --- | --- | --- |
| six such shards, on 24 threads or more | In a prototype of the whole short path, the p99 was 17.4 ms with three, 11.5 with four, 10.1 with six and 12.0 with eight. Six took 27 µs more than four. | kept |
| coordinations are reused, and votes and prepares are passed by value | `BenchmarkTopRate` allocates 36 times and 10.2 KB a booking, where it had 49 and 13.6. That counts three acceptors, the clients and the services. | kept |

With the second, 500 seeds of the simulator gave the same counters as before.

Four switches changed nothing that one run could show: no garbage collection at acceptors, `GOMAXPROCS=12`, polling
twice as often, and waiting for a sync on its thread. The host took between 0.5 and 5% of the CPU in those runs, and
every wait at a shard rose and fell with that.
