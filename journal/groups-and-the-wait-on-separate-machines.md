# Four groups, and the wait, on separate machines

## The questions

1. **Do four groups carry 90% of the sum of what each carries alone, and keep that in overload? If not, what is the limit?**
   [The last attempt](four-groups.md) got 3.1 times one group, and could not say why: the clients' machines were as busy as the acceptors', and one group stood for all four.
   One machine cannot answer it, since more groups there only share the same cores.
2. **What is the wait with real disks and a real network, beside `2pc` on the same machines?** The aim is at most 1.5 times its median with no loss, and a lower p99 at 5% loss.
   On one machine the disks are modelled or shared, and a round trip is a wake-up.

The smallest cluster for the first makes the acceptors the limit: 16 machines of one core, with seven of eight cores for 400 service processes and two for the clients.
The second replaces those 16 with six of four cores. A few more are started than needed, and those that lose the most to their hosts are left out.

## The machines

They were virtual, with an MTU of 1500, and their traffic went through tunnels on their own cores. An idle connect took about 2 ms, and a sync 0.3. The lab dropped the 5%. Every run's whole history was checked, and none had a violation.

**A machine of one core was far weaker than we had planned for.** It was 55% busy with no load, from the keepalives, floors and posts of 400 processes, and the acceptor's own process was under a third of that when it was full. Every one lost 25 to 30% of its time to its host whenever it was full, so the screen for 2% could not be applied to them.
Of eleven large machines we left out the two that lost most in a first run, but which ones lost changed from run to run. So the rates below say nothing of a real acceptor. Only the ratios mean anything.

## Four groups

This is `scenarios/groups-scale.toml` with steps of 15 s, of which the last ten count, and a sixth step at one and a half times the fifth. Each group was offered 2,000 a second. The figures are measured commits a second.

| build | each group alone | their sum | all four | share of the sum, % | in overload, % | in doubt for each group: alone; together | stolen, % |
| --- | --- | --: | --: | --: | --: | --- | --: |
| one window | 1,010, 1,481, 1,755, 1,608 | 5,854 | 3,862 | 66 | 61 | 668; 340 | 8.3 |
| | 1,148, 1,318, 1,272, 1,471 | 5,209 | 4,732 | 91 | 74 | 578; 410 | 4.1 |
| | 1,264, 1,243, 1,354, 1,802 | 5,662 | 5,321 | 94 | 85 | 677; 504 | 11.2 |
| a window for each group | 1,036, 978, 1,700, 1,527 | 5,241 | 6,329 | 121 | 132 | 594; 636 | 4.6 |
| | 1,504, 917, 1,298, 1,825 | 5,544 | 5,534 | 100 | 179 | 654; 582 | 6.5 |
| | 976, 1,699, 1,219, 1,835 | 5,730 | 6,684 | 117 | 152 | 665; 703 | 7.0 |

The stolen share is of all cores. A single service's or client's machine lost up to 57% in a step, and none was over 54% busy.

**The limit was the client's one window.** A late answer or a queue at any group cut it for all. A full link carries more the more is in flight, since its packets are fuller: second by second, one group's commits followed the transactions in doubt, from about 1,000 at 500 to 2,700 at 1,300.
With one window, each of four groups had a half to three quarters of what it had alone. With [a window for each](../internal/protocol/client/window.go) (`15da1d3c`) it has as much, **and four groups carry all of the sum, and keep it in overload.**

Three things qualify that.

- The two builds did not alternate, and the later one also has [runs](runs.md). The sums did not change, so we credit the window.
- A share above 100% is no gain from having more groups. A group alone takes many seconds to find its rate, and the four together have had longer and have a choice of group for a retry. The rate rises in overload since the batches grow.
- Every step is an overload, with a median wait of 0.25 s or more. The rate that such machines hold was not measured.

One more run of each build had 28 service processes, and offered each group 20,000 a second. With one window the sum was 34,800, and four groups carried 42% of it, and 46% in overload. With a window for each it was 40,000, and they carried 122% and 92%.
A client's machine was over 70% busy in both, so by our own rule they do not count. They are the nearest to [the earlier runs](four-groups.md), which the shared window would explain too.

## The wait

Six acceptors had four cores each, 400 service processes were on six machines of eight, and the clients on one. The build was `e7bbf7e3`. The load was Harborline's at 1,000 a second for 12 s, with real disks, and the two systems took turns. Nothing failed. All figures are measured.

| loss, % | system | p50 of each run, ms | p99, ms | stolen from all, % | most from one machine, % |
| --: | --- | --- | --- | --- | --- |
| 0 | Keelwright | 12.6, 10.9, 12.4 | 43, 23, 33 | 2.6, 1.1, 3.6 | 17, 4, 15 |
| 0 | `2pc` | 6.8, 6.3, 49.3 | 30, 19, 265 | 1.8, 0.3, 11.4 | 10, 1, 52 |
| 5 | Keelwright | 12.7, 13.2, 10.3 | 27, 50, 22 | 2.3, 3.8, 2.0 | 16, 28, 10 |
| 5 | `2pc` | 5.9, 6.1, 5.7 | 15, 18, 17 | 0.2, 0.5, 0.7 | 1, 2, 6 |

**Both aims are missed.** With no loss the median is 1.7 and 1.9 times the yardstick's, leaving out the pair in which its coordinator lost half its time. At 5% the p99 is 1.3 to 2.7 times the yardstick's.
A connect took 1.3 to 2.2 ms, so the yardstick's p99 was about nine round trips at 5%, and Keelwright's 12 to 26. Loss cost neither of them anything that we can see. The busiest acceptor was 47 to 53% busy, where we had meant to stay under 40, and every other machine under 29%.

One more round trip, among the acceptors, would give 1.5 times. **We suspect [coalescing](gathering.md) of the rest.** One acceptor coordinated 99.8% of the bookings in every run, so it was on, though no service's machine was over 26% busy.
A process calls its machine short of CPU from the number of runnable threads, which it samples only when it has been woken, and the tunnels' jitter passes for a queue. The yardstick has the same link, and we did not record whether it coalesced too. Nothing was run with it off.

### Without the needless hold

A machine now counts as short of CPU only if its CPUs have also been 40% in use ([`demand.go`](../internal/transport/demand.go)).
**Does that stop the coalescing on such machines, and what does it gain?** One machine cannot say, since its round trips have no jitter while it is idle. The same 13 machines are the least that can.

## A million a second

It was not run. At this MTU a group of these small machines carries about 2,000 bookings a second from 400 processes, and the lab's merge would need 60 GB of disk on one machine for a minute's history.
[The figures in virtual time](home-groups.md) put it at 24 groups of six machines with eight cores. That is extrapolated from one simulated group whose state machines cost nothing.

All the runs here took 54 core-hours.
