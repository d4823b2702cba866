# Sudden loads, a coordinator's return, and steps at the peak

**Problem.** `harborline` with six acceptors sometimes collapsed at its start. The seconds after a dead coordinator's return had a p99 of 213 ms. Bookings in steps failed up to 23% at 30,000 a second, and `peak` failed 22% at 100,000.

All runs were on 32 cores that ran nothing else, with 5% loss, and lasted 2 to 9 s. None broke a promise. *Stolen* is the host's share of the CPU, and it varied widely.
`e2955f30` has the switches, and `scripts/trials/slices`, which prints each 100 ms of a run with its coordinators, hold and refusals.

## A sudden start

**We had guessed that clients start spread out, and are slow to gather.** They gather within 100 to 200 ms. What went wrong came afterwards.

1. The first 200 ms have no hold, and leave a backlog of 100 to 250 ms. The busy member then looked slow beside an idle one, so up to half of the work moved to the next member. It took two seconds to come back, since a client tried the first again only once in 3,072 transactions.
2. A coordinator at rest took 1,024 transactions, which is 34 ms of the peak. The rest were refused, and went to the next member.

Either way, two members woke every service. In one run the work then went round all six, with waits of 800 ms, and 18% failed.

| change, on top of the one before | commit | what it did |
| --- | --- | --- |
| none | | Three of three starts split the work, for 1.5 s or more. |
| A member is left only for one that is quick, or after 4 s. Its grace starts at its first commit. A client mostly explores the member that it left. | `61f4bdb8` | No start split for long. Two of four still collapsed through refusals, on a host that took about a fifth. |
| A coordinator at rest takes 4,096. | `89912247` | None of six starts collapsed, with 0.1 to 19% stolen. The median was under 100 ms within 0.6 s. |

**The steady state of six acceptors did not improve.** In turn, `e216e8e7` had a p99 of 20.5 and 20.0 ms with 1.9 and 1.1% stolen, and failed 79 and 57% with 39 and 28% stolen.
`7253b084` had 19.2, 28.5, 23.6 and 18.9 ms, with 0.5, 4.1, 2.1 and 0.3% stolen.

Each follower costs 21 µs a booking, so three more take 6% of the machine, where [7% costs 10 ms](stalls.md#what-did-not-help). We found nothing cheap there. To send runs late to the members beyond a quorum might save half of it, and was not built.

## A return

**We had blamed the handshakes and the move back.** The wait rose as soon as the acceptor started, two seconds before any client moved, and handshakes were 1% of the services' CPU.

A restart has every recent epoch closed, while its commits are still on the services' lists. Each request of each closing gathered those afresh from every list, and each piece that arrived put whole lists into a map. Both ran on the coordinator's state machine.
They are now gathered only when they must be sent, and a piece is compared only with its own epochs (`87b6862a`). The simulator gave the same counters for 150 seeds before and after that.

A service also looked for the listed parts on up to 512 goroutines. In a small run, growing stacks took as much CPU as looking. An embedded store now gets one (`8d423d31`). These two changes were not timed apart.

These ran in turn, with 400 processes. The first acceptor lost its power for two seconds.

| build | stolen, % | p99 of the death's second, ms | worst p99 of the three after the return, ms |
| --- | --: | --: | --: |
| `e216e8e7` | 1.2 | 85 | 542 |
| `7253b084` | 0.9 | 55 | 30 |
| `e216e8e7` | 1.6 | 62 | 303 |
| `7253b084` | 3.5 | 53 | 43 |

In two more pairs the host took 13 to 38%, and both builds failed bookings. **The worst second is now the death's, and it still misses the target of 50 ms.**

## Steps

These ran in turn for 4 s, with the changes above and at most 1.5% stolen. *Fewer turns* means that clients and acceptors exchange packets every 600 µs.

| relays | each run's p99, ms, or its failures |
| --- | --- |
| one for each service | 690, 4.7% failed, 294 |
| **one for all** (`e9c4028f`) | 18% failed, 221, 232, 222 |
| one for all, and fewer turns | 219, 241, 200, 256 |

One relay was kept. Its failed run was the first on a fresh machine, and two more of it, with other rules for leaving a coordinator, had 217 and 195 ms.
Fewer turns gave the same p99, and would slow a lighter load, so they were left out. But they never failed on a quiet host, and four runs cannot show whether that is chance.
Copies that wait 800 µs gave 1,240 ms in their one run without fewer turns.

**The bad state remains.** Services take 550 to 610 µs in it, against 480, and we did not find why. We had put that down to work which is given up, but nearly every failure is a refusal at the client's gate, before any step.
Those runs committed 82 to 95% of the rate. At 45,000 a second, with 18% stolen, about 18,000 committed. So it is not shown that overload keeps 90%.

## `peak` at 100,000 a second

It failed 9 and 12% on a quiet host, as refusals by the services' limits and the clients' lines. **Those limits answer real queues.** A transaction took 286 µs of CPU, which is 29 of the 32 cores at that rate, and every role waited for a core for longer than it ran.
The first acceptor's state machine ran for 65% of the time, and the busiest service's link for 50%. `BenchmarkTopRate` has a trivial store. Nothing was changed.

## What lost

| option | result |
| --- | --- |
| Clients gather before any member holds. | The start's split remained, and `peak` failed 16% with 5% stolen. |
| The hold falls three times as fast. | 18.5 ms against 18.0, and 34.6 against 36.5. |
| An idle member is judged by its worst wait in two seconds. | Steps had 221 to 232 ms with it, and 195 without. |
| Polling every 300 µs, with six acceptors. | Followers took 18 µs, against 21. The host took 11%, so the p99 says nothing. |
