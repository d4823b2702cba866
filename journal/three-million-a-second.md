# Three million a second

This is arithmetic on the 480,000 row of [the table below](#the-figures-at-90d9403), six times beyond anything that we ran.

| | for each booking | at 3 million a second |
| --- | --- | --- |
| acceptors | 40 µs | 120 busy cores; 50 groups, or 150 machines, at 60,000 each |
| clients and services, with the lab's recording | 137 µs | 410 busy cores; 300 service processes, and 94 clients at 32,000 each |
| network | 2,650 bytes, 6.5 packets | 64 Gbit/s, 20 million packets a second |
| an hour's outcomes | 16 bytes, three times | 520 GB |

It would not come out so well. In the order in which they break:

1. **The busiest service.** At Harborline's skew it is in 44% of bookings. Its one process ended our runs between
   240,000 and 270,000 a second, whatever the acceptors could do, and would here get 1.3 million parts a second. It has
   to be split by key into a dozen or more services.
2. **Packets.** 300 processes and 150 acceptors make 45,000 sessions, each with a sixth of the traffic of those that we
   measured. To keep 6.5 packets a booking, each would have to gather messages six times as long. The other extreme is
   48 packets, or 144 million a second: a thousand machines like ours, or 150 that each pass a million. The cure is to
   send a booking to a group chosen by its services, so that a process talks mostly to a few. That is not built.
3. **Containment.** Each coordinator limits a service by itself, to no fewer than 32 requests, so the queue at a
   saturated process grows with the number of acceptors. That is our reading of a run with 24, where locks were held for 0.6 s at the p99.

Nothing is shared between groups, and the bounds of 4,096 groups and 16,384 sessions a process are far off.

## The figures at `90d9403`

[The sizing guide](../docs/guides/sizing.md) used to give these. They are from [virtual machines](benchmarks-separate-machines.md#older-commits) that lost 5% of their packets and passed about
150,000 a second, with the embedded store and five services to a booking. Later commits, on other machines, did not repeat the rate of the last row.

| groups | service processes | bookings a second | packets a booking | acceptor CPU a booking, µs | p99, ms |
| --: | --: | --: | --: | --: | --: |
| 1 | 16 | 30,000 | 5.9 | 51 | 18 |
| 8 | 400 | 30,000 | 48.5 | 385 | 35 |
| 1 | 48 | 70,000 | 6.3 | 35 | 65 |
| 8 | 48 | 480,000 | 6.5 | 40 | 75 |

With hundreds of processes, each service in a booking then took about ten packets, so 30,000 bookings a second made 1.5 million. That was before links to services [became thrifty](thrifty-link.md), which took
such a booking from about 45 packets to 28. An acceptor used under 300 MB at 60,000 to 70,000 a second, and its log took 0.4 GB at most.
