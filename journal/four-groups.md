# Do four groups carry four times what one does?

## The question

One machine of 32 cores is full at about 90,000 bookings a second, with one group, its services and its clients. More groups there only share the same cores, so it cannot say whether four groups carry 3.4 times what one does, which is the target.
Nor can it say why eight groups [once held 480,000 a second, and later half of that](benchmarks-separate-machines.md). Our guess is that the slowest service's machine sets the limit, since every process takes part in a fixed share of all bookings.

The smallest cluster in which the acceptors are the limit gives each of twelve a machine of four cores. Services then need 16 machines of eight, and clients 6.
