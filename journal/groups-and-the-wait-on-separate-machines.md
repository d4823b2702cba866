# Four groups, and the wait, on separate machines

## The questions

1. **Do four groups carry 90% of the sum of what each carries alone, and keep that in overload? If not, what is the limit?**
   [The last attempt](four-groups.md) got 3.1 times one group, and could not say why: the clients' machines were as busy as the acceptors', and one group stood for all four.
   One machine cannot answer it, since more groups there only share the same cores.
2. **What is the wait with real disks and a real network, beside `2pc` on the same machines?** The aim is at most 1.5 times its median with no loss, and a lower p99 at 5% loss.
   On one machine the disks are modelled or shared, and a round trip is a wake-up.

The smallest cluster for the first makes the acceptors the limit: 16 machines of one core, with seven of eight cores for 400 service processes and two for the clients.
The second replaces those 16 with six of four cores. A few more are started than needed, and those that lose the most to their hosts are left out.
