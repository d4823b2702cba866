# Three million a second

This is arithmetic on the 480,000 row of [the sizing guide](../docs/guides/sizing.md), six times beyond anything that we ran.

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
