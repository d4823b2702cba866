# A fleet that is short of CPU

**Problem.** `scenarios/fleet.toml` has 3,200 services and 800 clients, each with its own socket, at 30,000 bookings a second. On 32 cores 88% failed, two thirds even before the first fault, and locks took 18.8 s to settle.
At 4,000 a second they took 6.5 to 7.1 s, and a restart failed thousands of bookings. [The harness in virtual time](thousands-of-processes.md) showed none of that, since its services and clients cost nothing.

**At 4,000 a second P4 now holds, and up to 15,000 the restart fails no booking. At 30,000 P4 is still broken, by 3.4 s, and the machine is still too small.**

## The cause

We counted packets and messages by kind, in a copy with 500 services and 125 clients on five shared cores. At 4,000 bookings a second it collapsed as the large one does. These are one second's counts:

| sender | packets with news | probes | bare acknowledgements | pings | questions about outcomes | reports of trouble |
| --- | --: | --: | --: | --: | --: | --: |
| acceptors | 15,000 | 3,600 | 13,000 | | | |
| services | 20,700 | 7,900 | 6,000 | 5,500 | 7,200 | 4,000 |
| clients | 7,600 | 4,900 | 700 | 4,100 | 1,400 | 260 |

The last three columns are messages, and travel in the first. It is a congestion collapse, with the CPU as the bottleneck. Each timer takes a wait for the CPU for a fault, and wakes a process at each end. All of them go round
[coalescing](holding.md). The kernel shares the CPU by thread, so the acceptors' few threads starve among the thousands, and every answer is later still. Two more loops fed it. A service whose votes took 400 ms was
put on the direct path, which triples its votes. And after a blackout, a recovery could repeat its inquiries every 100 ms.

The profiles are flat. Go's scheduler takes 15 to 26%, and on 32 cores a turn of a cold endpoint costs about 100 µs. So we cut the number of wake-ups, and not the cost of one.

## What we built

A listener whose interval passes 24 ms says that its peers are *swamped*, until that falls below 12. It uses the flag for a shortage of CPU, which a listener never set, so an earlier release ignores it.
The interval can pass 24 ms only with over 500 credentials, so `harborline` cannot get there.

| | usually | swamped |
| --- | --- | --- |
| the longest interval | 24 ms | 100 ms |
| an acknowledgement waits | 1 ms | 50 ms, or 100 on a service's session |
| a lazy one | 200 ms | 1 s |
| probes before suspicion | 10, in 15 ms or more | 4, in a quarter or half of a second |
| redundant copies | stop when there is a queue | go on, since they wake nobody |
| floors and covers | wake the service | ride with its next board |
| a ping for an outcome | after about 25 ms | after over 300 |
| a question to another acceptor | after 1 s | after 2, as on a congested link |
| timers of a service or a client | exact | every 100 ms |
| a refused booking | tries a second acceptor, and again after 100 ms | again after 400 |
| a slow service | takes the direct path, and reports parts from 250 ms | does not, and reports them from 5 s |
| an inquiry is repeated | from 100 ms | each second |
| dialers return to a restarted acceptor over | 2 s | 6 s |

Three changes apply to any crowd. A suspected acceptor, or one that owes only a keepalive's answer, is probed every 200 ms, where a client did so every 25. A dialer that lingers no longer knocks meanwhile. And one that is
told to wait at its first start repeats itself slowly.

## What each step gained

These are single runs with counters, at 30,000 a second on 32 cores. The steps were timed one on top of another, and the changes within a step were not timed apart.

| step | failed with no fault, % | probes and bare acknowledgements a second | prepares a second |
| --- | --: | --: | --: |
| acknowledgements wait 12 ms, and probes as long | 73 to 80 | about 110,000 | about 40,000 |
| that, with no lone copies to or from services (dropped) | 61 to 74 | about 105,000 | about 45,000 |
| the table above, but for its refusals, inquiries and returns | 2 to 50 | about 22,000 | about 130,000 |

The first step took the small copy from 35% failed to none, and did nothing for the large one. The small copy's processes had five threads each, and with 32 it collapsed again.
With 32, the link's longer waits alone left 48% failing before the faults, and 19% did once the coarse timers, the questions, the reports and the direct path were added. Those two runs had counters under one lock, which itself did harm:
without counters the second failed none.

The whole, with no counters, is one run at each rate. They lasted 18 s, with the restart at 3 s and the blackout at 12.

| bookings a second | p99 before the faults, ms | failed in the restart | longest time to settle, s | violations |
| --: | --: | --: | --: | --: |
| 4,000 | 30 to 33 | 0 | 2.6 | 0 |
| 15,000 | 154 to 719 | 0 | 5.07 | 5 |
| 30,000 | ∞, with 18% failed | 43% for eight seconds | 8.4 | 21,818 |

In three alternating pairs of 5 s, `harborline` had a p99 of 52, 17.2 and 16.5 ms before, and 19.0, 17.4 and 18.8 after. Its CPU was 784, 802 and 801 µs a booking, and then 805, 807 and 803.
In all those runs posts, boards and covers were lazy whenever an acceptor coalesced. That may be the millisecond, so they now are only when it is swamped. We did not run either scenario on 32 cores after that.

## Wrong guesses

- **Handshakes.** TLS is under a fifth of the CPU while sessions return. Checking a certificate twice is about 2%. We left both alone.
- **Work spread over replicas.** The scenario has none. Its 3,200 services are all different, and the quietest gets eight parts a second, so only a long interval makes batches.
- **Idle endpoints.** None is idle, even at 4,000 a second. Each posts its mark to three acceptors every second, and took 46 turns a second for six parts.

## What is left

- **The full rate needs about 840 µs a booking at the longest interval,** which is all of the machine. Clients take a third of that, with the lab's generator. A p99 of 25 ms would need a short interval, and so far more cores.
- **After a blackout at that rate,** sessions take about 4 s to return, and recoveries 3 more. Clients go on submitting for the quarter of a second that suspicion takes, and each of those needs a recovery too.
- **Dropping the direct path has a price.** If a store really is slow while the fleet is swamped, and its coordinator dies, its votes must be collected again. We did not run that.
- **An outcome may be held for 200 ms,** and its locks with it. An inquiry is held for up to 100 of the 300 ms that a restarted majority waits for reports.
- **The lab** has each of 100 services list all that their shared store holds, twice a second. That was 3.5% of the services' CPU, and 7% after a blackout. Reading the profile again twice a second was 2%.
