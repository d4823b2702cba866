# What separate machines showed

The runs are in `journal/benchmarks-separate-machines.md`.

**We expected packets a booking to rise with groups, and they did not.** An acceptor has one session to each process
however many groups there are, so at the same rate for each group it sees the same traffic: 6.3 packets a booking with
one group and 6.5 with eight. What raises the cost is processes, 48 packets with 400 of them. So clients still spread
over all acceptors. It is the services' side that grows, and our first eight-group runs measured a slow service.

**Gathering (commit `12f01d7`, removed).** Machines were limited by packets, so a session whose path had a standing
queue waited for half of that queue's delay, up to 5 ms, between transmissions. One group, 24 service processes, 5% loss,
the rate raised every 4 s, one run each:

| acceptors | offered a second | gathering | packets a booking | failed |
| --- | --- | --- | --- | --- |
| 4 cores | 50,000 to 150,000 | no | 3.2 | 10.1% |
| | | yes | 3.1 | 13.5% |
| 2 cores | 30,000 to 80,000 | no | 3.6 | 20.0% |
| | 20,000 to 70,000 | yes | 3.8 | 17.1% |
| | | twice as long | 3.8 | 14.1% |

The rows for 2 cores differ in load, but none held even 30,000. Our reading is that a saturated machine batches by
itself, since its turns lengthen, and left little to gather. With 400 processes there is nothing to gather at all:
packets went from 53 to 50 a booking, and 3.7% failed where none had.

**A wrong guess about floors.** Harborline's worst seconds came every five, with the floors. We nearly spread them over
the participants in code, but first started the machines at different moments, which takes the acceptors out of step for
nothing. The p99 went from 35 ms to 32, so we left it.

**Ping beside the load.** Single seconds with a p99 of 300 ms looked like our own stalls until pings, which the kernel
answers, stalled in the same seconds.

**Clocks drifted, and the checker was changed (commit `685cfc1`).** Six runs reported violations of P1 that went away once
`merge --ahead` corrected the clocks. An independent review found that all 550 listed violations fit, in machines and in size,
offsets measured apart from the history, that the sign is right, and that 25 ms after correction is stricter than the 100 ms
before. It also found that the change recorded a machine whose clock was ahead as killed just before the drain's end, which
altered no verdict and is fixed.

**Fewer acknowledgements, or more copies.** With 400 processes we estimate that a third of the packets only acknowledge. We tried, with throwaway settings and one
group's share of Harborline, acknowledging after 2, 3 or 8 ms in place of 1, and sending each message three times. Three copies with the longest
delay cost 60 packets a booking against 51, for a p99 of 18.4 ms against 15.7; a delay of 2 ms saved 2 packets, for 12.3 against 11.0. Neither was kept.
The tunnels' CPU hardly moved between 49,000 and 69,000 packets a second, so what they charge for is mostly waking up.

**Sample the stolen time with every run.** The same binary and load gave 11 ms and then 24, and we nearly credited several settings with such
differences. The bad runs were those in which an acceptor's machine lost most of a core to its host.
